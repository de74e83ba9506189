package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// CheckFilterPrivileges predicts the error of a shard if role may not read the columns of a filter that route adds to the statement.
func (p *Plan) CheckFilterPrivileges(shardMap *shardmap.Map, route *Route, role string) error {
	hasFilter := func(target Target) bool { return p.selectVariant(shardMap, target.Destination, route).hasFilter }
	if shardMap.Move == nil || p.query == nil || len(p.query.references) == 0 || !slices.ContainsFunc(route.Targets, hasFilter) {
		return nil
	}
	for index, reference := range p.query.references {
		if index == 0 && route.filtersByTrigger {
			continue
		}
		unreadable := p.schema.findDefinition(reference.table).UnreadableColumns[role]
		for _, column := range shardMap.Move.Target.TableKeys[reference.tableName].Columns {
			if !reference.isInserted && slices.Contains(unreadable, column.Name) {
				return newRefusal("Grant it before the move.", "role %s needs SELECT on column %s of table %s, by which a move filters rows",
					role, column.Name, reference.tableName)
			}
		}
	}
	return nil
}

// needsTriggerFilter reports whether the statement's first table, which is normally the target of a write,
// has a key that role may not read. The actions of a rule would not be filtered.
func (p *Plan) needsTriggerFilter(shardMap *shardmap.Map, role string) bool {
	if p.Kind != KindWrite || shardMap.Move == nil {
		return false
	}
	target := &p.query.references[0]
	return target.table.HasRestrictedWriter && !target.table.HasRules &&
		slices.ContainsFunc(shardMap.Move.Target.TableKeys[target.tableName].Columns, func(column keyspace.Column) bool {
			return slices.Contains(p.schema.findDefinition(target.table).UnreadableColumns[role], column.Name)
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
