// Package placement decides which columns shard each table, where the ranges of
// a layout begin, and which shard gets each range. It does no I/O.
package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// KeyError is one reason why a list of columns cannot be the shard key.
type KeyError struct{ Reason, Remedy string }

func (e KeyError) Error() string { return e.Reason + "; " + e.Remedy }

// keyUse is one table's column at one position of the key.
type keyUse struct {
	table  *catalog.Table
	column *catalog.Column
}

// BuildTableKeys returns shardmap.Layout.TableKeys, and every reason why keyColumns
// cannot shard tables. A table's key is its element of overrides or else the longest
// prefix of keyColumns that it has, which may be empty. A partition has the key of its root.
func BuildTableKeys(keyColumns []string, tables []catalog.Table, overrides ...catalog.TableKey) (map[string]keyspace.Key, []KeyError) {
	tableKeys := make(map[string]keyspace.Key)
	overriddenColumns, keyErrors := resolveOverrides(len(keyColumns), tables, overrides)
	hasWholeKey := false
	// firstUses has the first column with a usable type at each position.
	firstUses := make([]keyUse, len(keyColumns))
	for tableIndex := range tables {
		table := &tables[tableIndex]
		if table.IsReference {
			continue
		}
		names, isOverridden := overriddenColumns[table.GetRootName()]
		if !isOverridden {
			names = keyColumns
		}
		key := keyspace.Key{Length: len(keyColumns)}
		for position, name := range names {
			column := table.FindColumn(name)
			if column == nil {
				break
			}
			if firstUses[position].table == nil && column.KeyType != "" {
				firstUses[position] = keyUse{table, column}
			}
			if table.Root == "" {
				keyErrors = append(keyErrors, checkKeyColumn(table, column, firstUses[position])...)
			}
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

// resolveOverrides returns the columns of each valid override, by catalog.Table.FormatName.
func resolveOverrides(keyLength int, tables []catalog.Table, overrides []catalog.TableKey) (map[string][]string, []KeyError) {
	columnsByTable := make(map[string][]string)
	var keyErrors []KeyError
	for _, override := range overrides {
		table, err := catalog.ResolveTable(tables, override.Table)
		if err == nil {
			err = checkOverride(table, override.Columns, keyLength, columnsByTable)
		}
		if err != nil {
			keyErrors = append(keyErrors, KeyError{
				Reason: fmt.Sprintf("--table-key %s: %v", override.Table, err), Remedy: "correct or remove the flag",
			})
			continue
		}
		columnsByTable[table.FormatName()] = override.Columns
	}
	return columnsByTable, keyErrors
}

func checkOverride(table *catalog.Table, columns []string, keyLength int, earlier map[string][]string) error {
	_, isRepeated := earlier[table.FormatName()]
	missingIndex := slices.IndexFunc(columns, func(name string) bool { return table.FindColumn(name) == nil })
	switch {
	case table.IsReference:
		return errors.New("a reference table has no key")
	case table.Root != "":
		return fmt.Errorf("a partition has the key of table %s", table.Root)
	case isRepeated:
		return errors.New("the table is named twice")
	case len(columns) > keyLength:
		return fmt.Errorf("it has %d columns, and the key has %d", len(columns), keyLength)
	case missingIndex >= 0:
		return fmt.Errorf("the table has no column %q", columns[missingIndex])
	}
	return nil
}

func checkKeyColumn(table *catalog.Table, column *catalog.Column, first keyUse) []KeyError {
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
			Remedy: "use an integer type, numeric, uuid, date, a timestamp type, boolean, bytea, or text, " +
				"varchar or char with a deterministic collation",
		}}
	case first.column.KeyType != column.KeyType:
		return []KeyError{{
			Reason: fmt.Sprintf("%s has type %s, but type %s in table %s, so equal values would be on different shards",
				subject, column.TypeName, first.column.TypeName, first.table.FormatName()),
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
