package sqlroute

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// DDL without a router can add or rename a generated key. The definitions then have it, but neither the map nor the
// row triggers do, so no router can search for its values. A statement that supplies one is refused until the next migration.
// Any other new constraint without the shard key stops the writes that could violate it, until a migration has checked it.

const unlistedKeyHint = "Run any CREATE TABLE or ALTER TABLE through a router."

// unlistedKey is a generated key that the map lacks.
type unlistedKey struct {
	table *catalog.Table
	catalog.GeneratedKey
}

func (s *schema) addUnlistedKeys() {
	s.unlistedKeys = map[string][]unlistedKey{}
	for position := range s.tables {
		table := &s.tables[position]
		for _, key := range s.findDefinition(table).GeneratedKeys {
			implies := func(index catalog.UniqueIndex) bool {
				isMissing := func(name string) bool { return !slices.Contains(key.Columns, name) }
				isUnknown := func(name string) bool { return table.FindColumn(name) == nil }
				return len(index.Columns) > 0 && !slices.ContainsFunc(index.Columns, isMissing) ||
					index.Name == key.Name && (key.GeneratedColumn == "" || index.Columns == nil && !slices.ContainsFunc(key.Columns, isUnknown))
			}
			if !table.IsReference && !slices.ContainsFunc(table.UniqueIndexes, implies) {
				s.unlistedKeys[table.GetRootName()] = append(s.unlistedKeys[table.GetRootName()], unlistedKey{table, key})
			}
		}
	}
}

// inspectUnlistedKeys records the unlisted keys that node supplies, if it is a write.
func (a *analyzer) inspectUnlistedKeys(node *pg.Node) {
	table, insert := a.findWrittenTable(node), node.GetInsertStmt()
	if table == nil || table.IsReference {
		return
	}
	columns := a.schema.findDefinition(table).Columns
	inserted, assigned := listTargetNames(insert.GetCols()), listTargetNames(
		slices.Concat(node.GetUpdateStmt().GetTargetList(), insert.GetOnConflictClause().GetTargetList()))
	isUnknown := func(name string) bool { return table.FindColumn(name) == nil && !slices.Contains(columns, name) }
	a.dependence.writesUnknownColumn = a.dependence.writesUnknownColumn || slices.ContainsFunc(slices.Concat(inserted, assigned), isUnknown)
	if rows := listSourceRows(insert.GetSelectStmt().GetSelectStmt()); inserted == nil && rows != nil {
		inserted = columns
		a.dependence.writesUnknownColumn = a.dependence.writesUnknownColumn || len(*rows[0]) > max(len(columns), len(table.Columns))
	}
	for _, key := range a.schema.unlistedKeys[table.GetRootName()] {
		if key.GeneratedColumn == "" {
			continue
		}
		if insert != nil && suppliesValue(insert, slices.Index(inserted, key.GeneratedColumn)) ||
			slices.ContainsFunc(assigned, func(name string) bool { return slices.Contains(key.Columns, name) }) {
			a.dependence.unlistedKeys = append(a.dependence.unlistedKeys, key)
		}
	}
	a.inspectUncheckedConstraints(listOwnEvents(node, table), assigned)
}

// inspectUncheckedConstraints records the unlisted keys that ownEvents, which assign assignedColumns, or the code that they run can violate.
func (a *analyzer) inspectUncheckedConstraints(ownEvents []tableEvent, assignedColumns []string) {
	_, events := a.schema.effects.collectFiredEffects(firedCode{writes: ownEvents})
	for position, event := range events {
		// The values that stored code writes are unknown.
		isOwn := position < len(ownEvents) && !slices.ContainsFunc(a.schema.effects.ofEvent[event], func(fired firedCode) bool {
			return fired.code != nil && fired.code.IsBeforeRow
		})
		for _, key := range a.schema.unlistedKeys[event.rootName] {
			isAssigned := key.UsesOtherColumns || slices.ContainsFunc(assignedColumns, func(name string) bool { return slices.Contains(key.Columns, name) })
			if event.event != catalog.EventDelete && (!isOwn || key.GeneratedColumn == "" && (event.event == catalog.EventInsert || isAssigned)) {
				a.dependence.unlistedKeys = append(a.dependence.unlistedKeys, key)
			}
		}
	}
}

func listTargetNames(targets []*pg.Node) (names []string) {
	for _, target := range targets {
		names = append(names, target.GetResTarget().Name)
	}
	return names
}

// checkUnlistedKeys refuses the statement if two shards of shardMap could store one value of an unlisted key, or for unchecked code.
func (q *query) checkUnlistedKeys(shardMap *shardmap.Map) *Error {
	for _, key := range q.dependence.unlistedKeys {
		switch {
		case !shardMap.NeedsKeyCheck(key.table, &catalog.UniqueIndex{Columns: key.Columns}):
		case key.GeneratedColumn == "" && shardMap.Migration != nil && shardMap.Migration.IndexBuild != nil: // The migration checks its index.
		case key.GeneratedColumn == "":
			return newRefusal(uncheckedCodeHint, "constraint %q of table %s was created without a router and lacks the shard key, "+
				"so two shards could store the same value", key.Name, key.table.FormatName())
		default:
			return newRefusal(unlistedKeyHint,
				"a column of unique constraint %q of table %s was renamed without a router, or the constraint was added without one, "+
					"so a supplied value cannot be checked", key.Name, key.table.FormatName())
		}
	}
	return q.checkShardDependentCode(shardMap)
}

// IsUnlistedKey reports whether err refuses a generated key or code that the map lacks. A missed migration also causes that.
func IsUnlistedKey(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && (refusal.Hint == unlistedKeyHint || refusal.Hint == uncheckedCodeHint)
}

// WritesUnknownColumn reports whether the statement writes a column that neither the map nor the definitions have.
// Later definitions can show that it belongs to a generated key.
func (p *Plan) WritesUnknownColumn() bool {
	return p.query != nil && p.query.dependence.writesUnknownColumn
}
