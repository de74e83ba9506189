package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed tables.sql
var tablesQuery string

// ReadTables returns the application's tables, sorted by schema and name. It
// omits the tables of extensions and the objects that pgrekey creates.
// referenceTables has SQL names, with or without a schema.
func ReadTables(ctx context.Context, conn *pgx.Conn, referenceTables []string) ([]catalog.Table, error) {
	tables, err := RefreshTables(ctx, conn, nil, nil)
	if err != nil {
		return nil, err
	}
	for _, name := range referenceTables {
		table, err := catalog.ResolveTable(tables, name)
		if err != nil {
			return nil, fmt.Errorf("reference table: %w", err)
		}
		if table.Root != "" {
			return nil, fmt.Errorf("reference table %s is a partition; name %s instead", table.FormatName(), table.Root)
		}
		for index := range tables {
			tables[index].IsReference = tables[index].IsReference || tables[index].GetRootName() == table.FormatName()
		}
	}
	return tables, nil
}

// RefreshTables is ReadTables without reference tables. It copies the tables that reuse covers from earlier.
func RefreshTables(ctx context.Context, conn *pgx.Conn, reuse *Reuse, earlier []catalog.Table) ([]catalog.Table, error) {
	tables, err := QueryChanges(ctx, conn, reuse, tablesQuery, pgx.RowTo[catalog.Table])
	if err != nil {
		return nil, fmt.Errorf("read the table definitions: %w", err)
	}
	inheritUniqueDefaults(tables) // No root is reused.
	tables = MergeRelations(reuse, earlier, tables, func(table *catalog.Table) string { return table.FormatName() })
	for index := range tables {
		tables[index].Columns = slices.Clone(tables[index].Columns) // A migration marks the added ones.
	}
	return tables, nil
}

// inheritUniqueDefaults copies HasUniqueDefault from each root to its partitions, because an INSERT into the root uses
// the root's defaults. ATTACH PARTITION copies no default, and before PostgreSQL 17 a partition has no identity column.
func inheritUniqueDefaults(tables []catalog.Table) {
	roots := map[string]*catalog.Table{}
	for index := range tables {
		if table := &tables[index]; table.IsPartitioned {
			roots[table.FormatName()] = table
		}
	}
	for _, table := range tables {
		for index := range table.Columns {
			if column, root := &table.Columns[index], roots[table.Root]; root != nil && root.FindColumn(column.Name).HasUniqueDefault {
				column.HasUniqueDefault = true
			}
		}
	}
}
