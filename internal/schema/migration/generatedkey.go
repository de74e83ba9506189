package migration

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/keycompare"
)

// isImplied reports whether the rows of earlier, which is nil for a new table, are known to satisfy index across the shards of layout.
func isImplied(layout *shardmap.Layout, earlier *catalog.Table, index *catalog.UniqueIndex) bool {
	return earlier == nil || slices.ContainsFunc(earlier.UniqueIndexes, func(other catalog.UniqueIndex) bool {
		isGlobal := other.CoversKey(layout.TableKeys[earlier.FormatName()]) || earlier.FindGeneratedColumn(&other) != nil && !other.IsAssumed
		isMissing := func(expression string) bool { return !slices.Contains(index.Expressions, expression) }
		return isGlobal && !slices.ContainsFunc(other.Expressions, isMissing) &&
			(other.Predicate == "" || other.Predicate == index.Predicate) && (other.NullsNotDistinct || !index.NullsNotDistinct)
	})
}

// hasRenamedColumn reports whether index is one of earlier whose columns have other names in table.
func (d *difference) hasRenamedColumn(earlier, table *catalog.Table, index *catalog.UniqueIndex) bool {
	previous, present := d.previous.shards[0].byName[earlier.FormatName()], d.findPresent(earlier.FormatName())
	isSameColumn := func(earlierName, name string) bool {
		return present != nil && previous.Columns[earlierName].Identity == present.Columns[name].Identity
	}
	return slices.ContainsFunc(earlier.UniqueIndexes, func(other catalog.UniqueIndex) bool {
		isRenamed := func(name string) bool { return table.FindColumn(name) == nil }
		return other.Name == index.Name && len(earlier.Columns) == len(table.Columns) && slices.ContainsFunc(other.Columns, isRenamed) &&
			slices.EqualFunc(other.Columns, index.Columns, isSameColumn)
	})
}

// hasRewrittenColumn reports whether a change of a type can have given the rows of earlier other values in one of columnNames.
func (m *Migration) hasRewrittenColumn(d *difference, earlier, table *catalog.Table, columnNames ...string) bool {
	if earlier == nil || d.previous.shards[0].byName[earlier.FormatName()].FileNode == d.next.shards[0].byName[table.FormatName()].FileNode {
		return false
	}
	return slices.ContainsFunc(columnNames, func(name string) bool {
		before, after := earlier.FindColumn(name), table.FindColumn(name)
		return before == nil || slices.Contains(m.computedColumns, name) ||
			before.TypeName != after.TypeName && (before.KeyType != keyspace.TypeInteger || after.KeyType != keyspace.TypeInteger)
	})
}

// hasReplacedSequence reports whether the column of table called columnName draws from another sequence than in earlier.
func (d *difference) hasReplacedSequence(earlier, table *catalog.Table, columnName string) bool {
	if earlier == nil {
		return false
	}
	before, isPresent := d.previous.shards[0].byName[earlier.FormatName()].Columns[columnName]
	return isPresent && before.SequenceOID != d.next.shards[0].byName[table.FormatName()].Columns[columnName].SequenceOID
}

// hasRestartedSequence reports whether a statement has restarted the sequence of the column of table called columnName.
func (m *Migration) hasRestartedSequence(d *difference, table *catalog.Table, columnName string) bool {
	return slices.Contains(m.restartedOIDs, d.next.shards[0].byName[table.FormatName()].Columns[columnName].SequenceOID)
}

// checkGeneratedKeys refuses a new or rewritten generated key that existing rows on two shards violate.
// It returns the statements that keep a shard from generating the values of those rows.
func (m *Migration) checkGeneratedKeys(client Client, d *difference) (skipScript []string, err error) {
	for _, layout := range d.shardMap.WithSchema(d.next.schema).ListLayouts() {
		for table, index := range catalog.IterateGeneratedKeys(d.next.schema.Tables) {
			if !layout.NeedsKeyCheck(table, index) {
				continue
			}
			earlier := d.earlierTables[table.FormatName()]
			isNew := !isImplied(layout, earlier, index) && !d.hasRenamedColumn(earlier, table, index)
			if isNew || m.hasRewrittenColumn(d, earlier, table, table.ListKeyInputs(index)...) {
				if err := compareGeneratedKey(client, layout.Shards, table, index, isNew); err != nil {
					return nil, err
				}
			}
			// An attached partition gets its values from the sequence of its root.
			column := table.FindGeneratedColumn(index)
			if isNew || m.hasRewrittenColumn(d, earlier, table, column.Name) || d.hasReplacedSequence(earlier, table, column.Name) ||
				m.hasRestartedSequence(d, table, column.Name) || table.Root != "" && d.hasChangedRoot(table.FormatName()) {
				if skipScript, err = m.appendSkipStatement(skipScript, client, layout.Shards, table, column); err != nil {
					return nil, err
				}
			}
		}
	}
	return skipScript, nil
}

// compareGeneratedKey refuses index if two of shards have the same value in it.
func compareGeneratedKey(client Client, shards []string, table *catalog.Table, index *catalog.UniqueIndex, isNew bool) error {
	found, err := findDuplicate(client, shards, table, index)
	if err != nil || found == nil {
		return err
	}
	remedy := "change one of the rows"
	if isNew {
		remedy += fmt.Sprintf(", or first run SET LOCAL %s = '%s'", preflight.AssumeUniqueSetting, index.Name)
	}
	return newRefusalError(remedy, "value %s of unique constraint %q of table %s is on shards %s and %s",
		found.Value, index.Name, table.FormatName(), found.Shards[0], found.Shards[1])
}

// findDuplicate runs keycompare.FindDuplicate in the client's transaction, which can have locked or changed the table.
func findDuplicate(client Client, shards []string, table *catalog.Table, index *catalog.UniqueIndex) (*keycompare.Duplicate, error) {
	var found *keycompare.Duplicate
	var compareError error
	var connected sync.WaitGroup
	var compared sync.Once
	conns := make([]*pgx.Conn, len(shards))
	connected.Add(len(shards))
	err := client.RunOnShards(shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		markConnected := sync.OnceFunc(connected.Done)
		defer markConnected()
		return inspectCatalogs(ctx, conn, func() error {
			// A policy that would hide rows from the comparison makes it fail instead.
			if _, err := conn.Exec(ctx, "SET LOCAL row_security = off"); err != nil {
				return err
			}
			conns[shardIndex] = conn
			markConnected()
			if connected.Wait(); !slices.Contains(conns, nil) {
				compared.Do(func() { found, compareError = keycompare.FindDuplicate(ctx, shards, conns, table, index) })
			}
			return compareError
		})
	})
	return found, err
}
