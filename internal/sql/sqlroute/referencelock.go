package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Two transactions could lock one reference row on two copies. So every such lock must be one that the router repeats on the leader.

// lockedReference is a FROM item that names a reference table, with the statement whose locking clause covers it.
type lockedReference struct {
	statement *pg.SelectStmt
	item      *pg.RangeVar
}

// inspectReferenceLocks follows the analysis of the FROM clause of statement, which has replaced each view by its query.
func (a *analyzer) inspectReferenceLocks(statement *pg.SelectStmt) {
	for _, node := range statement.LockingClause {
		clause := node.GetLockingClause()
		for _, item := range a.listLockedReferences(statement.FromClause, clause.LockedRels) {
			a.lockedReferences = appendDistinct(a.lockedReferences, lockedReference{statement, item})
			a.locksReferenceTable = a.locksReferenceTable || clause.LockedRels != nil && clause.Strength >= pg.LockClauseStrength_LCS_FORNOKEYUPDATE
		}
	}
}

// listLockedReferences returns the reference tables in the FROM items that lockedNames has, or in all items if it is empty.
func (a *analyzer) listLockedReferences(items, lockedNames []*pg.Node) (references []*pg.RangeVar) {
	for _, item := range items {
		table, subquery, join := cmp.Or(item.GetRangeTableSample().GetRelation(), item).GetRangeVar(), item.GetRangeSubselect(), item.GetJoinExpr()
		name := cmp.Or(table.GetAlias().GetAliasname(), table.GetRelname(), subquery.GetAlias().GetAliasname())
		switch {
		case join != nil:
			references = append(references, a.listLockedReferences([]*pg.Node{join.Larg, join.Rarg}, lockedNames)...)
		case lockedNames != nil && !slices.ContainsFunc(lockedNames, func(locked *pg.Node) bool { return locked.GetRangeVar().GetRelname() == name }):
		case subquery != nil:
			references = append(references, a.listLockedReferences(subquery.Subquery.GetSelectStmt().GetFromClause(), nil)...)
		case table != nil:
			if named := a.schema.findRelation(table, a.searchPath).table; named != nil && named.IsReference {
				references = append(references, table)
			}
		}
	}
	return references
}

// hasUnrepeatedReferenceLock reports whether listReferenceLocks omits a lock. statement is nil unless the top level is a SELECT.
func (a *analyzer) hasUnrepeatedReferenceLock(statement *pg.SelectStmt, top *scope) bool {
	return a.lockedReferences != nil && (a.writeCount > 0 || len(a.listReferenceLocks(statement, top)) < len(a.lockedReferences) ||
		slices.ContainsFunc(a.lockedReferences, func(locked lockedReference) bool { return locked.statement != statement }))
}

// LocksOnlyReferenceCopy reports whether the statement, as it is, locks a reference row where other shards of shardMap would not see that.
func (p *Plan) LocksOnlyReferenceCopy(shardMap *shardmap.Map) bool {
	return p.query != nil && p.query.hasUnrepeatedLock && (shardMap.Move != nil || len(shardMap.Current.Shards) > 1)
}

// ErrReferenceLock refuses a lock of a reference row that the router cannot repeat on the leader.
var ErrReferenceLock = newRefusal("Name only sharded tables after FOR UPDATE OF or FOR SHARE OF. To lock a reference row, update it.",
	"a row lock on a reference table would exist on only one shard")
