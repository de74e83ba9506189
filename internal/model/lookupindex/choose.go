package lookupindex

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Request says which indexes a new layout gets.
type Request struct {
	// Columns has SQL names of the form COLUMN, for every sharded table that has it, or [SCHEMA.]TABLE.COLUMN.
	Columns []string `json:"columns,omitempty"`
	// OmitsDefaults omits the index on the current key and the indexes that the current layout has.
	OmitsDefaults bool `json:"omits_defaults,omitempty"`
}

// chooser collects the indexes of target.
type chooser struct {
	tables  []catalog.Table
	target  *shardmap.Layout
	indexes []shardmap.LookupIndex
}

// ChooseIndexes returns the Lookups of target, which replaces current, and an error for each invalid element of request.Columns.
func ChooseIndexes(tables []catalog.Table, current, target *shardmap.Layout, request Request) ([]shardmap.LookupIndex, []error) {
	c := &chooser{tables: tables, target: target}
	if !request.OmitsDefaults {
		c.addIndex(strings.Join(current.KeyColumns, ", "), current.TableKeys)
		for _, index := range current.Lookups {
			c.addIndex(index.Name, index.TableKeys)
		}
	}
	var columnErrors []error
	for _, name := range request.Columns {
		if err := c.addColumn(name); err != nil {
			columnErrors = append(columnErrors, fmt.Errorf("--lookup %s: %w", name, err))
		}
	}
	if len(target.Shards) == 1 {
		return nil, columnErrors
	}
	return c.indexes, columnErrors
}

// addColumn gives each table in which the column is unique its own index, because equal values in two such tables are unrelated.
func (c *chooser) addColumn(name string) error {
	tables, columnName, err := c.resolveColumn(name)
	if err != nil {
		return err
	}
	sharedKeys := map[string]keyspace.Key{}
	for _, table := range tables {
		column := table.FindColumn(columnName)
		if column.KeyType == "" || column.IsGenerated {
			return fmt.Errorf("column %q of table %s is generated or has a type (%s) without a key hash",
				columnName, table.FormatName(), column.TypeName)
		}
		key := keyspace.Key{Length: 1, Columns: []keyspace.Column{{Name: columnName, Type: column.KeyType}}}
		if isUnique(table, key) {
			c.addIndex(table.Name+"."+columnName, map[string]keyspace.Key{table.FormatName(): key})
		} else {
			sharedKeys[table.FormatName()] = key
		}
	}
	c.addIndex(columnName, sharedKeys)
	return nil
}

// resolveColumn returns the top-level sharded tables that name refers to.
func (c *chooser) resolveColumn(name string) (tables []*catalog.Table, columnName string, err error) {
	parts, err := catalog.ParseQualifiedName(name)
	if err != nil {
		return nil, "", err
	}
	var named *catalog.Table
	if columnName = parts[len(parts)-1]; len(parts) > 1 {
		if named, err = catalog.ResolveTable(c.tables, sqltext.Identifier(parts[:len(parts)-1]).Sanitize()); err != nil {
			return nil, "", err
		}
	}
	for index := range c.tables {
		if table := &c.tables[index]; (named == nil || table == named) && !table.IsReference && table.Root == "" &&
			table.FindColumn(columnName) != nil {
			tables = append(tables, table)
		}
	}
	if len(tables) == 0 {
		return nil, "", fmt.Errorf("it names no column %q of a sharded table that is not a partition", columnName)
	}
	return tables, columnName, nil
}

// addIndex adds an index for those of keys, by the name of a top-level table, that need one.
func (c *chooser) addIndex(name string, keys map[string]keyspace.Key) {
	index := shardmap.LookupIndex{Name: name, TableKeys: map[string]keyspace.Key{}, IsUnique: true}
	for tableIndex := range c.tables {
		table := &c.tables[tableIndex]
		key := keys[table.GetRootName()]
		key.Columns = slices.Clone(key.Columns)
		for position := range key.Columns {
			key.Columns[position].Function = nil // Its buckets are too coarse.
		}
		if c.needsIndex(table, key) {
			index.TableKeys[table.FormatName()], index.IsUnique = key, index.IsUnique && (table.Root != "" || isUnique(table, key))
		}
	}
	if len(index.TableKeys) > 0 {
		c.indexes = append(c.indexes, index)
	}
}

// needsIndex reports whether a statement with the values of key would run on every shard of the target.
func (c *chooser) needsIndex(table *catalog.Table, key keyspace.Key) bool {
	targetColumns := c.target.TableKeys[table.FormatName()].Columns
	isUsable := len(key.Columns) > 0 && len(targetColumns) > 0 && !slices.ContainsFunc(key.Columns, func(keyColumn keyspace.Column) bool {
		column := table.FindColumn(keyColumn.Name)
		return column == nil || column.KeyType != keyColumn.Type || column.Name == targetColumns[0].Name
	})
	return isUsable && !slices.ContainsFunc(c.indexes, func(index shardmap.LookupIndex) bool {
		return slices.Equal(index.TableKeys[table.FormatName()].Columns, key.Columns)
	})
}

func isUnique(table *catalog.Table, key keyspace.Key) bool {
	name := key.Columns[0].Name
	return len(key.Columns) == 1 && (table.FindColumn(name).HasUniqueDefault || slices.Equal(table.PrimaryKey, []string{name}) ||
		slices.ContainsFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool {
			return len(index.Expressions) == 1 && slices.Equal(index.Columns, []string{name})
		}))
}

// FormatTableList returns the top-level tables of index, for display.
func FormatTableList(index shardmap.LookupIndex, tables []catalog.Table) string {
	names := maps.Clone(index.TableKeys)
	for _, table := range tables {
		if table.Root != "" {
			delete(names, table.FormatName())
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(names)), ", ")
}
