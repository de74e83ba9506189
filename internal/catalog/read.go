package catalog

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

//go:embed tables.sql
var tablesQuery string

// ReadTables returns the application's tables, sorted by schema and name. It
// omits the tables of extensions and the objects that pgrekey creates.
// referenceTables has SQL names, with or without a schema.
func ReadTables(ctx context.Context, conn *pgx.Conn, referenceTables []string) ([]Table, error) {
	tables, err := Query(ctx, conn, tablesQuery, pgx.RowTo[Table])
	if err != nil {
		return nil, fmt.Errorf("read the table definitions: %w", err)
	}
	for _, name := range referenceTables {
		table, err := ResolveTable(tables, name)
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

// ResolveTable returns the table with the SQL name text. A name without a schema
// means the table in public or, if there is none, the only table of that name.
func ResolveTable(tables []Table, text string) (*Table, error) {
	parts, err := ParseQualifiedName(text)
	if err != nil {
		return nil, err
	}
	if len(parts) > 2 {
		return nil, fmt.Errorf("name %q has %d parts; write TABLE or SCHEMA.TABLE", text, len(parts))
	}
	name := parts[len(parts)-1]
	var matches []*Table
	remedy := "check the name against the schema"
	for index := range tables {
		table := &tables[index]
		switch {
		case table.Name == name && len(parts) == 1 && table.Schema == "public":
			return table, nil
		case table.Name == name && (len(parts) == 1 || table.Schema == parts[0]):
			matches = append(matches, table)
		case strings.EqualFold(table.Name, name):
			remedy = "for the table with a similar name, write " + table.FormatName() + " with the double quotes"
		}
	}
	switch len(matches) {
	case 0:
		return nil, fmt.Errorf("table %s does not exist; %s", pgx.Identifier(parts).Sanitize(), remedy)
	case 1:
		return matches[0], nil
	}
	return nil, fmt.Errorf("name %q matches both %s and %s; add the schema", text, matches[0].FormatName(), matches[1].FormatName())
}
