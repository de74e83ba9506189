package placement

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ChooseTableKey returns the key in layout of a table that is created beside tables: as
// in BuildTableKeys, the longest prefix of the layout's key that it has, which may be empty.
func ChooseTableKey(layout *shardmap.Layout, tables []catalog.Table, table *catalog.Table) (keyspace.Key, []KeyError) {
	key := keyspace.Key{Length: len(layout.KeyColumns)}
	var keyErrors []KeyError
	for position, name := range layout.KeyColumns {
		column := table.FindColumn(name)
		if column == nil {
			break
		}
		first, keyColumn := keyUse{table, column}, keyspace.Column{Name: name, Type: column.KeyType}
		for index := range tables {
			if columns := layout.TableKeys[tables[index].FormatName()].Columns; len(columns) > position {
				first, keyColumn.Function = keyUse{&tables[index], tables[index].FindColumn(columns[position].Name)}, columns[position].Function
				break
			}
		}
		keyErrors, key.Columns = append(keyErrors, checkKeyColumn(table, column, first)...), append(key.Columns, keyColumn)
	}
	return key, keyErrors
}

// SplitsTenants reports whether rows with one value of the first key column can be in several ranges of layout.
func SplitsTenants(layout *shardmap.Layout) bool {
	return len(layout.KeyColumns) > 1 && slices.ContainsFunc(layout.LowerBounds, func(bound keyspace.ID) bool {
		return bound != GetTenantStart(bound)
	})
}
