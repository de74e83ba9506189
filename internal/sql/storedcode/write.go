package storedcode

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// addUpdate also takes a DELETE, as an update without a SET clause.
func (r *routine) addUpdate(outer *scope, update *pg.UpdateStmt, event catalog.Event) *tuple {
	from := r.addRelation(r.addWithClause(outer, update.WithClause), update.Relation, event)
	for _, access := range from.accesses {
		access.AssignedColumns = listTargetNames(update.TargetList)
	}
	r.addFromList(from, update.FromClause)
	r.addCondition(&from.scope, update.WhereClause, from.accesses)
	r.addExpressions(&from.scope, slices.Concat(update.TargetList, update.ReturningList)...)
	return r.resolveTargets(&from.scope, update.ReturningList)
}

func listTargetNames(targets []*pg.Node) (names []string) {
	for _, target := range targets {
		names = append(names, target.GetResTarget().GetName())
	}
	return names
}

func (r *routine) addInsert(outer *scope, insert *pg.InsertStmt) *tuple {
	outer = r.addWithClause(outer, insert.WithClause)
	source := r.addStatement(outer, insert.SelectStmt)
	target := r.addRelation(outer, insert.Relation, catalog.EventInsert)
	conflict := insert.OnConflictClause
	for _, access := range target.accesses {
		access.setInsertedRow(insert.Cols, source)
		if conflict != nil {
			access.ArbiterIndexes, access.AssignedColumns = listArbiterIndexes(access.Table, conflict.Infer), listTargetNames(conflict.TargetList)
		}
	}
	conflictScope := &scope{outer: outer, relations: append(slices.Clip(target.relations), relation{"excluded", &tuple{isOpen: true}})}
	r.addExpressions(conflictScope, append(slices.Clip(conflict.GetTargetList()), conflict.GetWhereClause())...)
	r.addExpressions(&target.scope, insert.ReturningList...)
	return r.resolveTargets(&target.scope, insert.ReturningList)
}

// setInsertedRow takes the column list of an insert, which can be empty, and its values.
func (a *Access) setInsertedRow(columns []*pg.Node, source *tuple) {
	names := listTargetNames(columns)
	if names == nil {
		if names = newTableTuple(a.Table, nil).names; !source.isOpen {
			names = names[:min(len(names), len(source.names))]
		}
	}
	a.InsertedRow = &Row{}
	a.InsertedRow.assignTuple(source.renameColumns(names))
}

// listArbiterIndexes returns the indexes of table that a conflict target, which can be nil, can select.
func listArbiterIndexes(table *catalog.Table, target *pg.InferClause) []catalog.UniqueIndex {
	arbiters := slices.DeleteFunc(slices.Clone(table.UniqueIndexes), func(index catalog.UniqueIndex) bool {
		return target.GetConname() != "" && target.Conname != index.Name || slices.ContainsFunc(target.GetIndexElems(), func(element *pg.Node) bool {
			name := element.GetIndexElem().GetName()
			return name != "" && !slices.Contains(index.Columns, name)
		})
	})
	if len(arbiters) == 0 {
		return table.UniqueIndexes
	}
	return arbiters
}

func (r *routine) addMerge(outer *scope, merge *pg.MergeStmt) {
	// The target is never a query of the WITH clause.
	from := r.addRelation(r.addWithClause(outer, merge.WithClause), merge.Relation, catalog.EventUpdate)
	targets := from.accesses
	r.addFromList(from, []*pg.Node{merge.SourceRelation})
	filtered := targets
	for _, node := range merge.MergeWhenClauses {
		clause, visible := node.GetMergeWhenClause(), from.scope
		switch clause.MatchKind {
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			filtered, visible.relations = nil, visible.relations[:1]
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET:
			visible.relations = visible.relations[1:]
		}
		r.addExpressions(&visible, node)
		for _, target := range targets {
			action := &Access{Table: target.Table, Location: r.location}
			switch clause.CommandType {
			case pg.CmdType_CMD_INSERT:
				action.Event = catalog.EventInsert
				action.setInsertedRow(clause.TargetList, r.resolveTargets(&visible, clause.Values))
			case pg.CmdType_CMD_DELETE:
				action.Event, action.Equalities = catalog.EventDelete, target.Equalities
			default:
				target.AssignedColumns = append(target.AssignedColumns, listTargetNames(clause.TargetList)...)
				continue
			}
			r.summary.Accesses = append(r.summary.Accesses, action)
		}
	}
	r.addCondition(&from.scope, merge.JoinCondition, filtered)
	r.addExpressions(&from.scope, merge.ReturningList...)
}
