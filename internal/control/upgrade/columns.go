package upgrade

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// hasUnverifiedColumn reports whether the row hash of version 1 missed a detail of one of the table's columns.
func hasUnverifiedColumn(table catalog.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return !column.IsVirtual && (column.UsesTextFormat || column.IsGenerated)
	})
}

// completeTables returns a copy of shardMap.Tables with the fields that earlier formats lack or derive otherwise, from presentTables.
func completeTables(shardMap *shardmap.Map, presentTables []catalog.Table) []catalog.Table {
	presentByName := make(map[string]catalog.Table, len(presentTables))
	for _, table := range presentTables {
		presentByName[table.FormatName()] = table
	}
	tables := slices.Clone(shardMap.Tables)
	for tableIndex := range tables {
		table := &tables[tableIndex]
		presentTable, isPresent := presentByName[table.FormatName()]
		if isPresent {
			table.HasTimeWriter, table.HasUnloggedRows = presentTable.HasTimeWriter, presentTable.HasUnloggedRows
			table.HasInsertCode, table.HasBeforeUpdateTrigger = presentTable.HasInsertCode, presentTable.HasBeforeUpdateTrigger
		}
		isNullable := func(name string) bool { return table.FindColumn(name).IsNullable }
		// Earlier formats accepted a key column with NOT NULL ... NOT VALID. A running move has stored its rows' identities.
		if isPresent && shardMap.Move == nil && slices.ContainsFunc(table.PrimaryKey, isNullable) {
			table.PrimaryKey = presentTable.PrimaryKey
		}
		if hasFirstFormat(shardMap) {
			completeColumns(table, &presentTable)
		}
	}
	return tables
}

// completeColumns replaces the columns and foreign keys of table by copies with the fields that version 1 lacks.
func completeColumns(table, presentTable *catalog.Table) {
	table.Columns, table.ForeignKeys = slices.Clone(table.Columns), slices.Clone(table.ForeignKeys)
	for index := range table.ForeignKeys {
		foreignKey := &table.ForeignKeys[index]
		foreignKey.IsUnvalidated = !slices.ContainsFunc(presentTable.ForeignKeys, func(present catalog.ForeignKey) bool {
			return present.Name == foreignKey.Name && !present.IsUnvalidated
		})
	}
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		if present := presentTable.FindColumn(column.Name); present != nil && present.TypeName == column.TypeName {
			column.BaseTypeName, column.UsesTextFormat = present.BaseTypeName, present.UsesTextFormat
		}
	}
}

// markUncheckedKeys sets catalog.UniqueIndex.IsUnchecked in shardMap.Tables, whose elements must be copies.
func markUncheckedKeys(shardMap *shardmap.Map) {
	for tableIndex := range shardMap.Tables {
		table := &shardMap.Tables[tableIndex]
		table.UniqueIndexes = slices.Clone(table.UniqueIndexes)
		for position := range table.UniqueIndexes {
			index := &table.UniqueIndexes[position]
			index.IsUnchecked = len(shardMap.Current.Shards) > 1 && !index.CoversKey(shardMap.Current.TableKeys[table.FormatName()])
		}
	}
}
