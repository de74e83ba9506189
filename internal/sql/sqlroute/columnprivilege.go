package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// hasUnreadableKey reports whether role may not read the key that layout has for one of the statement's tables.
func (p *Plan) hasUnreadableKey(layout *shardmap.Layout, role string) bool {
	return slices.ContainsFunc(p.query.references, func(reference tableReference) bool {
		unreadable := p.schema.findDefinition(reference.table).UnreadableColumns[role]
		return slices.ContainsFunc(layout.TableKeys[reference.tableName].Columns, func(column keyspace.Column) bool {
			return slices.Contains(unreadable, column.Name)
		})
	})
}

// isRestrictedColumn reports whether a role may select from table, but not its column called name.
func (s *schema) isRestrictedColumn(table *catalog.Table, name string) bool {
	for _, unreadable := range s.findDefinition(table).UnreadableColumns {
		if slices.Contains(unreadable, name) {
			return true
		}
	}
	return false
}
