package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/placement"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// checkTables checks that every table can be read by the current key and placed by keyColumns, and returns the new table keys.
func (r *report) checkTables(shardMap *shardmap.Map, tables []catalog.Table, keyColumns []string) map[string]keyspace.Key {
	tableKeys, keyErrors := placement.BuildTableKeys(keyColumns, tables)
	for _, err := range keyErrors {
		r.addProblem(err.Reason, err.Remedy)
	}
	for index := range tables {
		table := &tables[index]
		if table.IsReference {
			continue
		}
		r.checkPrimaryKey(table)
		currentKey, isRecorded := shardMap.Current.TableKeys[table.FormatName()]
		if !isRecorded {
			r.addProblem(fmt.Sprintf("table %s is not in the shard map, so its rows were not placed by the current key", table.FormatName()),
				"drop it, or give it back the name that it had when the cluster was created")
			continue
		}
		r.checkCurrentKey(table, currentKey)
		if len(currentKey.Columns) > 0 && len(tableKeys[table.FormatName()].Columns) == 0 {
			r.addProblem(fmt.Sprintf("table %s is sharded but has no column %q, so the new key cannot place its rows", table.FormatName(), keyColumns[0]),
				fmt.Sprintf("add and fill the columns (%s) on every shard, or choose another key", strings.Join(keyColumns, ", ")))
		}
	}
	for _, recorded := range shardMap.Tables {
		if !slices.ContainsFunc(tables, func(table catalog.Table) bool { return table.Schema == recorded.Schema && table.Name == recorded.Name }) {
			r.addWarning("table %s is in the shard map but no longer exists; the move removes it from the map", recorded.FormatName())
		}
	}
	return tableKeys
}

func (r *report) checkPrimaryKey(table *catalog.Table) {
	if len(table.PrimaryKey) == 0 {
		r.addProblem(fmt.Sprintf("table %s has no primary key, so a replicated update or delete cannot identify its row", table.FormatName()),
			"add a primary key, or a unique index on NOT NULL columns")
	}
	for _, name := range table.PrimaryKey {
		if table.FindColumn(name).IsGenerated {
			r.addProblem(fmt.Sprintf("the primary key of table %s has generated column %q, which is not in the replication stream", table.FormatName(), name),
				"use a primary key without generated columns")
		}
	}
}

// checkCurrentKey checks that the key under which the rows were placed still has its columns and hashes.
func (r *report) checkCurrentKey(table *catalog.Table, currentKey keyspace.Key) {
	for _, keyColumn := range currentKey.Columns {
		if column := table.FindColumn(keyColumn.Name); column == nil || column.KeyType != keyColumn.Type || column.IsGenerated {
			r.addProblem(fmt.Sprintf("table %s no longer has column %q of the current key as a stored %s column", table.FormatName(), keyColumn.Name, keyColumn.Type),
				"restore the column's name and type on every shard")
		}
	}
}
