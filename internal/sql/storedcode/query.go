package storedcode

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// addStatement adds a SQL statement, and returns its result.
func (r *routine) addStatement(outer *scope, statement *pg.Node) *tuple {
	switch typed := statement.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return r.addSelect(outer, typed.SelectStmt)
	case *pg.Node_InsertStmt:
		return r.addInsert(outer, typed.InsertStmt)
	case *pg.Node_UpdateStmt:
		return r.addUpdate(outer, typed.UpdateStmt, catalog.EventUpdate)
	case *pg.Node_DeleteStmt:
		deletion := typed.DeleteStmt
		return r.addUpdate(outer, &pg.UpdateStmt{
			WithClause: deletion.WithClause, Relation: deletion.Relation, FromClause: deletion.UsingClause,
			WhereClause: deletion.WhereClause, ReturningList: deletion.ReturningList,
		}, catalog.EventDelete)
	case *pg.Node_MergeStmt:
		r.addMerge(outer, typed.MergeStmt)
	case *pg.Node_CallStmt:
		r.addExpressions(outer, &pg.Node{Node: &pg.Node_FuncCall{FuncCall: typed.CallStmt.Funccall}})
		r.assignOutputArguments(typed.CallStmt.Funccall)
	case *pg.Node_ReturnStmt:
		r.addExpressions(outer, typed.ReturnStmt.Returnval)
	case *pg.Node_List:
		for _, item := range typed.List.Items {
			r.addStatement(outer, item)
		}
	case *pg.Node_VariableSetStmt:
		r.summary.ChangesSetting = true
	case nil, *pg.Node_NotifyStmt, *pg.Node_VariableShowStmt, *pg.Node_ConstraintsSetStmt:
	default:
		r.addUnknownCause("runs a utility statement other than SET or NOTIFY")
		r.addExpressions(outer, statement)
	}
	return &tuple{isOpen: true}
}

// addWithClause returns a scope without relations that has the queries of clause, which can be nil.
func (r *routine) addWithClause(outer *scope, clause *pg.WithClause) *scope {
	current := &scope{outer: outer, commonTables: map[string]*tuple{}}
	for _, node := range clause.GetCtes() {
		if clause.Recursive {
			current.commonTables[node.GetCommonTableExpr().Ctename] = &tuple{isOpen: true}
		}
	}
	for _, node := range clause.GetCtes() {
		query := node.GetCommonTableExpr()
		current.commonTables[query.Ctename] = r.addStatement(current, query.Ctequery).renameColumns(listNames(query.Aliascolnames))
	}
	return current
}

func (r *routine) addSelect(outer *scope, query *pg.SelectStmt) *tuple {
	outer = r.addWithClause(outer, query.WithClause)
	if query.IntoClause != nil {
		r.addUnknownCause("creates a table")
	}
	from := r.addFromList(&fromClause{scope: scope{outer: outer}}, query.FromClause)
	equalities := r.addCondition(&from.scope, query.WhereClause, from.accesses)
	r.addExpressions(&from.scope, slices.Concat(query.TargetList, query.ValuesLists, query.DistinctClause, query.GroupClause,
		query.WindowClause, query.SortClause, []*pg.Node{query.HavingClause, query.LimitCount, query.LimitOffset})...)
	var branches []*tuple
	if query.Larg != nil {
		branches = []*tuple{r.addSelect(outer, query.Larg), r.addSelect(outer, query.Rarg)}
	}
	for _, row := range query.ValuesLists {
		branches = append(branches, r.resolveTargets(outer, row.GetList().GetItems()))
	}
	result := r.resolveTargets(&from.scope, query.TargetList)
	if branches != nil {
		result = uniteTuples(branches...)
	}
	r.subqueries[query] = subquery{result, equalities}
	return result
}

// fromClause is a FROM clause or a part of one.
type fromClause struct {
	scope
	// accesses has the tables that it names itself. A condition says nothing about those in its subqueries and views,
	// whose other rows can affect an aggregate or a LIMIT.
	accesses []*Access
}

func (f *fromClause) addPart(part *fromClause) {
	f.relations, f.accesses = slices.Concat(f.relations, part.relations), slices.Concat(f.accesses, part.accesses)
	if f.mergedColumns == nil {
		f.mergedColumns = maps.Clone(part.mergedColumns)
	}
	maps.Copy(f.mergedColumns, part.mergedColumns)
}

func (r *routine) addFromList(from *fromClause, items []*pg.Node) *fromClause {
	for _, item := range items {
		from.addPart(r.addFromItem(from.outer, &from.scope, item))
	}
	return from
}

// addFromItem takes the scope of the enclosing query, and lateral, which also has the preceding items.
func (r *routine) addFromItem(outer, lateral *scope, item *pg.Node) *fromClause {
	switch typed := item.Node.(type) {
	case *pg.Node_RangeVar:
		return r.addRelation(outer, typed.RangeVar, "")
	case *pg.Node_JoinExpr:
		return r.addJoin(outer, lateral, typed.JoinExpr)
	case *pg.Node_RangeSubselect:
		if !typed.RangeSubselect.Lateral {
			lateral = outer
		}
		return newFromItem(outer, "", typed.RangeSubselect.Alias, r.addStatement(lateral, typed.RangeSubselect.Subquery))
	case *pg.Node_RangeFunction, *pg.Node_RangeTableFunc, *pg.Node_JsonTable:
		r.addExpressions(lateral, item)
	default:
		r.addUnknownCause("uses TABLESAMPLE")
	}
	var name string
	if functions := item.GetRangeFunction().GetFunctions(); functions != nil {
		_, name = splitName(listNames(functions[0].GetList().GetItems()[0].GetFuncCall().GetFuncname()))
	}
	alias := cmp.Or(item.GetRangeFunction().GetAlias(), item.GetRangeTableFunc().GetAlias(), item.GetJsonTable().GetAlias())
	from := newFromItem(outer, name, alias, &tuple{isOpen: true})
	from.relations[0].columns.canBeScalar = name != "" && item.GetRangeFunction().GetColdeflist() == nil && !IsPopulateFunction(name) &&
		(r.functions[name] == nil || slices.ContainsFunc(r.functions[name], func(function *catalog.Function) bool { return len(function.ResultColumns) < 2 }))
	return from
}

// newFromItem returns one relation. alias can be nil.
func newFromItem(outer *scope, name string, alias *pg.Alias, columns *tuple) *fromClause {
	item := relation{cmp.Or(alias.GetAliasname(), name), columns.renameColumns(listNames(alias.GetColnames()))}
	return &fromClause{scope: scope{outer: outer, relations: []relation{item}}}
}

func (r *routine) addJoin(outer, lateral *scope, join *pg.JoinExpr) *fromClause {
	left := r.addFromItem(outer, lateral, join.Larg)
	right := r.addFromItem(outer, &scope{outer: lateral, relations: left.relations, mergedColumns: left.mergedColumns}, join.Rarg)
	joined := &fromClause{scope: scope{outer: outer}}
	joined.addPart(left)
	joined.addPart(right)
	// An outer join returns the rows of its preserved side whether or not they satisfy the condition.
	filtered := map[pg.JoinType][]*Access{
		pg.JoinType_JOIN_INNER: joined.accesses, pg.JoinType_JOIN_LEFT: right.accesses, pg.JoinType_JOIN_RIGHT: left.accesses,
	}[join.Jointype]
	r.addCondition(&joined.scope, join.Quals, filtered)
	mergedColumns := map[string]Value{}
	if join.IsNatural {
		for _, item := range joined.relations {
			for _, name := range item.columns.names {
				mergedColumns[name] = Value{}
			}
		}
	}
	for _, name := range listNames(join.UsingClause) {
		leftColumn, _ := left.findColumn(name)
		rightColumn, _ := right.findColumn(name)
		recordEqualities(equateValues(leftColumn, rightColumn), filtered)
		mergedColumns[name] = map[pg.JoinType]Value{
			pg.JoinType_JOIN_INNER: leftColumn, pg.JoinType_JOIN_LEFT: leftColumn, pg.JoinType_JOIN_RIGHT: rightColumn,
		}[join.Jointype]
	}
	if len(mergedColumns) > 0 {
		joined.addPart(&fromClause{scope: scope{mergedColumns: mergedColumns}})
	}
	if join.Alias != nil {
		joined.scope = scope{outer: outer}
	}
	if alias := cmp.Or(join.Alias, join.JoinUsingAlias); alias != nil {
		joined.addPart(newFromItem(outer, "", alias, &tuple{isOpen: true}))
	}
	return joined
}

// addRelation adds an access with event for each table that name can refer to.
func (r *routine) addRelation(outer *scope, name *pg.RangeVar, event catalog.Event) *fromClause {
	if name.Schemaname == "" && event == "" {
		if result := outer.findCommonTable(name.Relname); result != nil {
			return newFromItem(outer, name.Relname, name.Alias, uniteTuples(result)) // Each occurrence has rows of its own.
		}
		if r.function != nil && r.function.IsTrigger && slices.Contains(r.summary.Code.TransitionTables, name.Relname) {
			return newFromItem(outer, name.Relname, name.Alias, newTableTuple(r.summary.Table, &Row{IsInput: true}))
		}
	}
	r.useCount++
	var accesses []*Access
	var candidates []*tuple
	equalities := map[string][]Value{} // A condition holds for whichever table search_path selects.
	for _, table := range r.findTables(name.Schemaname, name.Relname) {
		access := &Access{Table: table, Event: event, Location: r.location, Equalities: equalities}
		accesses, candidates = append(accesses, access), append(candidates, newTableTuple(table, &Row{Access: access}))
	}
	r.summary.Accesses = append(r.summary.Accesses, accesses...)
	for _, view := range r.views[name.Relname] {
		if name.Schemaname == "" || name.Schemaname == view.Schema {
			if candidates = append(candidates, uniteTuples(r.addView(view))); event != "" {
				r.addUnknownCause("writes view " + view.Name)
			}
		}
	}
	if candidates == nil {
		r.summary.OtherRelations = append(r.summary.OtherRelations, name.Relname)
	}
	if len(accesses) > 1 && len(candidates) == len(accesses) && event != catalog.EventInsert {
		candidates = []*tuple{intersectColumns(candidates)}
	} else if len(candidates) != 1 {
		candidates = []*tuple{{isOpen: true}}
	}
	item := newFromItem(outer, name.Relname, name.Alias, candidates[0])
	item.accesses = accesses
	return item
}

// addView adds the query of view at its first use, and returns its columns.
func (s *summarizer) addView(view *catalog.Relation) *tuple {
	if s.viewResults[view] == nil {
		s.viewResults[view] = &tuple{isOpen: true} // A function in the query can use the view again.
		s.viewResults[view] = s.newRoutine("view "+view.Name).addSQL(nil, view.ViewQuery).renameColumns(view.ViewColumns)
	}
	return s.viewResults[view]
}
