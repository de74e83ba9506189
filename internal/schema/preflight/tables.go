package preflight

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// listCurrentKeys returns the key in current of each of tables that has one. A partition has the key of its root.
func listCurrentKeys(current *shardmap.Layout, tables []catalog.Table) map[string]keyspace.Key {
	keys := make(map[string]keyspace.Key)
	for _, table := range tables {
		if key, isRecorded := current.TableKeys[table.GetRootName()]; isRecorded {
			keys[table.FormatName()] = key
		}
	}
	return keys
}

// checkTables checks that every table can be read by the current key and placed by the requested one, and returns the new table keys.
func (r *report) checkTables(shardMap *shardmap.Map, plan *Plan, request Request, published []publishedTable) map[string]keyspace.Key {
	tables := plan.Tables
	tableKeys, keyErrors := placement.BuildTableKeys(request.KeyColumns, tables, request.TableKeys...)
	if request.Partial != nil {
		tableKeys, keyErrors = plan.CurrentTableKeys, nil
	}
	for _, err := range keyErrors {
		r.addProblem(err.Reason, err.Remedy)
	}
	for index := range tables {
		table := &tables[index]
		currentKey, isRecorded := plan.CurrentTableKeys[table.FormatName()]
		newKey := tableKeys[table.FormatName()]
		if !table.IsReference && !table.IsPartitioned {
			r.checkRowIdentity(table, currentKey, newKey, published)
		}
		switch {
		case table.IsReference, table.Root != "":
		case !isRecorded:
			r.addProblem(fmt.Sprintf("table %s is not in the shard map, so its rows were not placed by the current key", table.FormatName()),
				"drop it, or give it back the name that it had when the cluster was created")
		default:
			r.checkCurrentKey(table, currentKey)
			if len(currentKey.Columns) > 0 && len(newKey.Columns) == 0 && !hasOverride(tables, table, request.TableKeys) {
				r.addProblem(formatMissingKey(table, request.KeyColumns),
					fmt.Sprintf("pass --table-key '%s=COLUMNS' to place it by other columns, or --table-key '%[1]s=' to put all its rows on one shard",
						table.FormatName()))
			}
		}
	}
	for _, recorded := range shardMap.Tables {
		if !slices.ContainsFunc(tables, func(table catalog.Table) bool {
			return table.Schema == recorded.Schema && table.Name == recorded.Name
		}) {
			r.addWarning("table %s is in the shard map but no longer exists; the move removes it from the map", recorded.FormatName())
		}
	}
	return tableKeys
}

func formatMissingKey(table *catalog.Table, keyColumns []string) string {
	return fmt.Sprintf("table %s is sharded but has no column %q, so the new key cannot place its rows", table.FormatName(), keyColumns[0])
}

func hasOverride(tables []catalog.Table, table *catalog.Table, overrides []catalog.TableKey) bool {
	return slices.ContainsFunc(overrides, func(override catalog.TableKey) bool {
		resolved, _ := catalog.ResolveTable(tables, override.Table) // placement.BuildTableKeys reports the error.
		return resolved == table
	})
}

// checkRowIdentity checks that the log can identify the rows of table without failing the application's updates.
func (r *report) checkRowIdentity(table *catalog.Table, currentKey, newKey keyspace.Key, published []publishedTable) {
	identity := slices.DeleteFunc(table.ListIdentityColumns(currentKey, newKey), func(name string) bool {
		return table.FindColumn(name) == nil
	})
	if table.IsKeyless() {
		r.checkPublications(table, published)
	}
	switch {
	case len(identity) == 0:
		r.addProblem(fmt.Sprintf("table %s has no stored column", table.FormatName()), "drop it")
	case table.IsKeyless() && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsVirtual }):
		r.addProblem(fmt.Sprintf("table %s has a virtual generated column and needs REPLICA IDENTITY FULL, "+
			"under which PostgreSQL refuses its updates", table.FormatName()),
			"give it a primary key, or make the column STORED")
	case table.IsKeyless():
		r.addWarning("table %s has no usable primary key; each replicated update or delete scans it unless it has an index, "+
			"and an interrupted copy of it starts over", table.FormatName())
	}
}

// checkCurrentKey checks that the key under which the rows were placed still has its columns and hashes.
func (r *report) checkCurrentKey(table *catalog.Table, currentKey keyspace.Key) {
	for _, keyColumn := range currentKey.Columns {
		if column := table.FindColumn(keyColumn.Name); column == nil || column.KeyType != keyColumn.Type || column.IsGenerated {
			r.addProblem(fmt.Sprintf("table %s no longer has column %q of the current key as a stored %s column",
				table.FormatName(), keyColumn.Name, keyColumn.Type),
				"restore the column's name and type on every shard")
		}
	}
}
