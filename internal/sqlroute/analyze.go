package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// analyzer finds the table references of one statement and the facts about
// them. Its result depends on the tables but not on any layout.
type analyzer struct {
	schema     *schema
	searchPath SearchPath
	parameters map[int32]*parameter
	// err is the first refusal. The analysis continues safely after it.
	err *Error

	// relations are the references that read or modify existing rows of sharded tables.
	relations []*relation
	// insertedRows has one relation for each VALUES row or query that an INSERT stores.
	insertedRows  []*relation
	indexedWrites []indexedWrite
	// shardedWhereClauses has the WHERE clause of each query level that has a sharded table.
	shardedWhereClauses  []**pg.Node
	fromItemCount        int
	parameterCount       int
	writeCount           int
	readsReferenceTable  bool
	writesReferenceTable bool
	hasLockingClause     bool
	usesCatalog          bool
	// mayHaveOuterAggregate is true if an aggregate in a subquery can belong to an enclosing query.
	mayHaveOuterAggregate bool
	callsNextval          bool
	// settingCalls is nil unless the statement consists of set_config calls.
	settingCalls []*pg.FuncCall

	expandedViews []expandedView
	// viewDepth is the number of views around the current node, and viewBytes the length of all their queries.
	viewDepth, viewBytes int
	// viewHasRowSecurity is true if a view reads a table that has policies.
	viewHasRowSecurity bool
}

// queryLevel is the result of analyzing one SELECT, INSERT, UPDATE or DELETE.
type queryLevel struct {
	output *source
	// scope is nil for a set operation or VALUES.
	scope *scope
	// isRowWise is true if each output row depends on one row of the FROM clause only.
	isRowWise bool
}

// listRestrictable returns the relations that a condition on the level's output restricts.
func (l queryLevel) listRestrictable() []*relation {
	if !l.isRowWise {
		return nil
	}
	return l.scope.relations
}

func isQuery(statement *pg.Node) bool {
	switch statement.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_ExplainStmt:
		return true
	}
	return false
}

// stripExplain returns the statement that EXPLAIN applies to, or else statement itself.
func stripExplain(statement *pg.Node) *pg.Node {
	if explain := statement.GetExplainStmt(); explain != nil {
		return explain.Query
	}
	return statement
}

// runAnalyzer analyzes a statement for which isQuery is true.
func runAnalyzer(statement *pg.Node, tables *schema, searchPath SearchPath) (*analyzer, queryLevel) {
	a := &analyzer{schema: tables, searchPath: searchPath, parameters: make(map[int32]*parameter), settingCalls: listSettingCalls(statement)}
	walkNodes(a.inspectNode, statement)
	return a, a.analyzeStatement(stripExplain(statement), nil)
}

func (a *analyzer) refuse(err *Error) {
	if a.err == nil {
		a.err = err
	}
}

// inspectNode does the checks that need no scope.
func (a *analyzer) inspectNode(node *pg.Node) bool {
	switch typed := node.Node.(type) {
	case *pg.Node_ParamRef:
		number := typed.ParamRef.Number
		if number < 1 || number > MaxParameterCount {
			a.refuse(&Error{Code: codeLimitExceeded, Message: fmt.Sprintf("parameter $%d is not in $1 to $%d", number, MaxParameterCount)})
		}
		if a.parameters[number] == nil {
			a.parameters[number] = &parameter{index: int(number) - 1}
		}
		a.parameters[number].referenceCount++
		a.parameterCount = max(a.parameterCount, int(number))
	case *pg.Node_FuncCall:
		a.inspectCall(typed.FuncCall)
	case *pg.Node_ColumnRef:
		a.inspectField(typed.ColumnRef.Fields[1:])
	case *pg.Node_AIndirection:
		a.inspectField(typed.AIndirection.Indirection)
	case *pg.Node_TypeCast:
		a.usesCatalog = a.usesCatalog || slices.Contains([]string{"oid", "regtype", "regclass"}, getBuiltinName(typed.TypeCast.TypeName.Names))
	case *pg.Node_LockingClause:
		a.hasLockingClause = true
	case *pg.Node_CurrentOfExpr:
		a.refuse(newRefusal("Identify the row by its key.", "WHERE CURRENT OF is not supported: the router has no cursors"))
	}
	return true
}

func (a *analyzer) analyzeStatement(statement *pg.Node, outer *scope) queryLevel {
	switch typed := statement.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return a.analyzeSelect(typed.SelectStmt, outer)
	case *pg.Node_InsertStmt:
		return a.analyzeInsert(typed.InsertStmt, outer)
	case *pg.Node_UpdateStmt:
		update := typed.UpdateStmt
		table := a.findWritableTable(update.Relation)
		a.addIndexedWrites(table, nil)
		level := a.analyzeModification(table, update.Relation, update.FromClause, &update.WhereClause, a.analyzeWith(update.WithClause, outer))
		a.analyzeAssignments(level, update.TargetList)
		return a.analyzeReturning(level, update.ReturningList)
	case *pg.Node_DeleteStmt:
		deletion := typed.DeleteStmt
		table := a.findWritableTable(deletion.Relation)
		level := a.analyzeModification(table, deletion.Relation, deletion.UsingClause, &deletion.WhereClause, a.analyzeWith(deletion.WithClause, outer))
		return a.analyzeReturning(level, deletion.ReturningList)
	}
	a.refuse(newRefusal("Use SELECT, INSERT, UPDATE or DELETE.", "the router does not support this statement inside WITH or EXPLAIN"))
	return queryLevel{output: &source{isIncomplete: true}}
}

// analyzeWith returns outer with the common table expressions of clause. No
// condition outside one restricts its relations, because it can have several readers.
func (a *analyzer) analyzeWith(clause *pg.WithClause, outer *scope) *scope {
	if clause == nil {
		return outer
	}
	inner := &scope{parent: outer, commonTables: make(map[string]*source)}
	if clause.Recursive {
		for _, node := range clause.Ctes {
			name := node.GetCommonTableExpr().Ctename
			inner.commonTables[name] = &source{name: name, isIncomplete: true}
		}
	}
	for _, node := range clause.Ctes {
		table := node.GetCommonTableExpr()
		if level := a.analyzeStatement(table.Ctequery, inner); !clause.Recursive {
			inner.commonTables[table.Ctename] = level.output.rename(table.Ctename, table.Aliascolnames)
		}
	}
	return inner
}

func (a *analyzer) analyzeSelect(statement *pg.SelectStmt, outer *scope) queryLevel {
	if statement.IntoClause != nil {
		a.refuse(newRefusal("Use CREATE TABLE and INSERT.", "SELECT INTO is not supported: the rows would not be placed by the shard key"))
	}
	outer = a.analyzeWith(statement.WithClause, outer)
	modifiers := append(slices.Clone(statement.SortClause), statement.LimitCount, statement.LimitOffset)
	if statement.Larg != nil || len(statement.ValuesLists) > 0 {
		if statement.Larg != nil {
			a.analyzeSelect(statement.Larg, outer)
			a.analyzeSelect(statement.Rarg, outer)
		}
		a.analyzeExpressions(&scope{parent: outer}, statement.ValuesLists...)
		a.analyzeExpressions(newOpaqueScope(outer), modifiers...)
		return queryLevel{output: &source{isIncomplete: true}}
	}

	level := a.analyzeFromClause(statement.FromClause, outer, namespace{})
	a.analyzeWhere(level, &statement.WhereClause)
	grouping := slices.Concat(statement.DistinctClause, statement.GroupClause, statement.WindowClause)
	a.analyzeExpressions(level, slices.Concat(statement.TargetList, grouping, modifiers, []*pg.Node{statement.HavingClause})...)
	return queryLevel{
		output: level.listOutput(statement.TargetList),
		scope:  level,
		isRowWise: len(grouping)+len(statement.SortClause) == 0 && statement.HavingClause == nil &&
			statement.LimitCount == nil && statement.LimitOffset == nil && !a.schema.containsAggregate(statement.TargetList...),
	}
}

func (a *analyzer) analyzeWhere(level *scope, clause **pg.Node) {
	condition{a, level, level.relations}.analyze(*clause)
	if slices.ContainsFunc(level.relations, func(candidate *relation) bool { return !candidate.table.IsReference }) {
		a.shardedWhereClauses = append(a.shardedWhereClauses, clause)
	}
}

// analyzeExpressions analyzes the subqueries in nodes.
func (a *analyzer) analyzeExpressions(level *scope, nodes ...*pg.Node) {
	walkNodes(func(node *pg.Node) bool {
		if statement := node.GetSelectStmt(); statement != nil {
			a.analyzeSelect(statement, level)
			return false
		}
		if name := level.findFieldCall(node); name != "" && a.schema.classifyFunction(&pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode(name)}}) == classAggregate {
			a.refuse(newRefusal("Write it as a call.", "aggregate %s is not supported in the notation of a column", name))
		}
		if call := node.GetFuncCall(); call.GetOver() == nil && a.schema.isAggregate(node) {
			if hasOnlyOuterColumns(level, node) {
				a.refuse(newRefusal("Move the aggregate to the query whose columns it uses.",
					"aggregate %s of an enclosing query's columns is not supported in a subquery", deriveColumnName(node)))
			}
			a.mayHaveOuterAggregate = a.mayHaveOuterAggregate || mayHaveOnlyOuterColumns(level, node)
		}
		return true
	}, nodes...)
}

// hasOnlyOuterColumns reports whether call belongs to an enclosing query level, which it turns into an aggregation.
func hasOnlyOuterColumns(level *scope, call *pg.Node) bool {
	hasLocal, hasOuter := false, false
	walkNodes(func(node *pg.Node) bool {
		if _, owner := level.resolveColumn(node); owner == level {
			hasLocal = true
		} else if owner != nil && len(owner.relations) > 0 {
			hasOuter = true
		}
		return node.GetSelectStmt() == nil
	}, call)
	return hasOuter && !hasLocal
}

// mayHaveOnlyOuterColumns is hasOnlyOuterColumns for the names that the router cannot resolve:
// those that a FROM item with unknown columns may have, and those in a subquery of call.
func mayHaveOnlyOuterColumns(level *scope, call *pg.Node) bool {
	hasOuter := false
	walkNodes(func(node *pg.Node) bool {
		hasOuter = hasOuter || level.parent.resolveTerm(node) != nil
		return !hasOuter
	}, call)
	return hasOuter && !containsNode(level.isLocalColumn, call)
}
