package sqlroute

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// SearchPath is a parsed search_path. It is comparable.
type SearchPath string

// DefaultSearchPath is PostgreSQL's default value of search_path.
const DefaultSearchPath = `"$user", public`

// searchPathSeparator cannot occur in an identifier.
const searchPathSeparator = "\x00"

// ParseSearchPath parses a value of search_path for the role user.
func ParseSearchPath(value, user string) SearchPath {
	var schemas []string
	isInQuotes := false
	items := strings.FieldsFunc(value, func(character rune) bool {
		isInQuotes = isInQuotes != (character == '"')
		return character == ',' && !isInQuotes
	})
	for _, item := range items {
		name := strings.TrimSpace(item)
		if parts, err := catalog.ParseQualifiedName(name); err == nil && len(parts) == 1 {
			name = parts[0]
		}
		if name == "$user" {
			name = user
		}
		schemas = append(schemas, name)
	}
	return SearchPath(strings.Join(schemas, searchPathSeparator))
}

type tableName struct{ schema, name string }

// schema is one value of shardmap.Map.Tables, with the plans that were made for it.
type schema struct {
	tables map[tableName]*catalog.Table
	plans  planCache
}

func newSchema(tables []catalog.Table) *schema {
	byName := make(map[tableName]*catalog.Table, len(tables))
	for index := range tables {
		byName[tableName{tables[index].Schema, tables[index].Name}] = &tables[index]
	}
	return &schema{tables: byName}
}

// findTable returns the application table that reference names, or nil.
func (s *schema) findTable(reference *pg.RangeVar, searchPath SearchPath) *catalog.Table {
	if reference.Schemaname != "" {
		return s.tables[tableName{reference.Schemaname, reference.Relname}]
	}
	for schemaName := range strings.SplitSeq(string(searchPath), searchPathSeparator) {
		if table := s.tables[tableName{schemaName, reference.Relname}]; table != nil {
			return table
		}
	}
	return nil
}
