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
	return hasUnreadableColumn(s.findDefinition(table), name)
}

// isRestrictedInView reports whether a role may select from a view of s, but not the view's column that is column.
func (s *scope) isRestrictedInView(column *term) bool {
	for _, item := range s.sources {
		for index, candidate := range item.columns {
			if candidate.term == column && item.view != nil && index < len(item.view.ViewColumns) &&
				hasUnreadableColumn(item.view, item.view.ViewColumns[index]) {
				return true
			}
		}
	}
	return false
}

func hasUnreadableColumn(relation *catalog.Relation, name string) bool {
	for _, unreadable := range relation.UnreadableColumns {
		if slices.Contains(unreadable, name) {
			return true
		}
	}
	return false
}
