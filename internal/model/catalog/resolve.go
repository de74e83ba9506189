package catalog

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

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
		return nil, fmt.Errorf("table %s does not exist; %s", sqltext.Identifier(parts).Sanitize(), remedy)
	case 1:
		return matches[0], nil
	}
	return nil, fmt.Errorf("name %q matches both %s and %s; add the schema", text, matches[0].FormatName(), matches[1].FormatName())
}
