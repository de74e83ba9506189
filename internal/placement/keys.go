// Package placement decides which columns shard each table, where the ranges of
// a layout begin, and which shard gets each range. It does no I/O.
package placement

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// KeyError is one reason why a list of columns cannot be the shard key.
type KeyError struct{ Reason, Remedy string }

func (e KeyError) Error() string { return e.Reason + "; " + e.Remedy }

// BuildTableKeys returns shardmap.Layout.TableKeys, and every reason why
// keyColumns cannot shard tables. A table's key is the longest prefix of
// keyColumns that it has, which may be empty.
func BuildTableKeys(keyColumns []string, tables []catalog.Table) (map[string]keyspace.Key, []KeyError) {
	tableKeys := make(map[string]keyspace.Key)
	var keyErrors []KeyError
	hasWholeKey := false
	// firstTables[name] is the first table in which key column name has a usable type.
	firstTables := make(map[string]*catalog.Table)
	for tableIndex := range tables {
		table := &tables[tableIndex]
		if table.IsReference {
			continue
		}
		key := keyspace.Key{Length: len(keyColumns)}
		for _, name := range keyColumns {
			column := table.FindColumn(name)
			if column == nil {
				break
			}
			if firstTables[name] == nil && column.KeyType != "" {
				firstTables[name] = table
			}
			keyErrors = append(keyErrors, checkKeyColumn(table, column, firstTables[name])...)
			key.Columns = append(key.Columns, keyspace.Column{Name: name, Type: column.KeyType})
		}
		hasWholeKey = hasWholeKey || len(key.Columns) == key.Length
		tableKeys[table.FormatName()] = key
	}
	if len(tableKeys) > 0 && !hasWholeKey {
		keyErrors = append(keyErrors, KeyError{
			Reason: fmt.Sprintf("no sharded table has every column of the key (%s)", strings.Join(keyColumns, ", ")),
			Remedy: "check the column names; a name with upper-case letters needs double quotes",
		})
	}
	return tableKeys, keyErrors
}

func checkKeyColumn(table *catalog.Table, column *catalog.Column, firstTable *catalog.Table) []KeyError {
	subject := fmt.Sprintf("key column %q of table %s", column.Name, table.FormatName())
	switch {
	case column.IsGenerated:
		return []KeyError{{
			Reason: subject + " is generated, so neither a statement nor the replication stream contains its value",
			Remedy: "choose another key, or run ALTER TABLE ... ALTER COLUMN ... DROP EXPRESSION",
		}}
	case column.KeyType == "":
		return []KeyError{{
			Reason: subject + " has type " + column.TypeName + ", which has no key hash",
			Remedy: "use smallint, integer, bigint, uuid, or text or varchar with a deterministic collation",
		}}
	}
	if firstColumn := firstTable.FindColumn(column.Name); firstColumn.KeyType != column.KeyType {
		return []KeyError{{
			Reason: fmt.Sprintf("%s has type %s, but type %s in table %s, so equal values would be on different shards",
				subject, column.TypeName, firstColumn.TypeName, firstTable.FormatName()),
			Remedy: "give the column the same type in every table",
		}}
	}
	return nil
}

func joinKeyErrors(keyErrors []KeyError) error {
	var joined error
	for _, keyError := range keyErrors {
		joined = errors.Join(joined, keyError)
	}
	return joined
}
