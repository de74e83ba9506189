package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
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
	// unreadTargets has each target with catalog.Relation.HasWriteOnlyRows of which the statement may read no column.
	unreadTargets []*relation
	// conflictTargets has the existing row of each ON CONFLICT DO UPDATE on a sharded table.
	conflictTargets []*relation
	// insertedRows has one relation for each VALUES row or query that an INSERT stores.
	insertedRows  []*relation
	indexedWrites []indexedWrite
	suppliedKeys  []suppliedKey
	// writtenTable is the target of the last write.
	writtenTable *catalog.Table
	// shardedWhereClauses has the WHERE clause of each query level that has a sharded table.
	shardedWhereClauses  []**pg.Node
	fromItemCount        int
	starColumnCount      int
	parameterCount       int
	writeCount           int
	readsReferenceTable  bool
	writesReferenceTable bool
	hasLockingClause     bool
	locksReferenceTable  bool
	lockedReferences     []lockedReference
	skipsLocked          bool
	usesCatalog          bool
	callsNextval         bool
	hasSequenceView      bool
	// singleShardFeature names a part of the statement that rules out several shards, or is empty.
	singleShardFeature string
	effects            Effects
	// settingCalls is nil unless the statement consists of set_config calls.
	settingCalls []*pg.FuncCall

	expandedViews   []expandedView
	viewReferences  map[*pg.Node]viewReference
	referenceLevels []referenceLevel
	arrayQueries    []*pg.SelectStmt
	hasTextTimeCast bool
	// hasConvertedOperand is true if listConvertedOperands has a result. operandColumns has those of a cast that are columns of a table.
	hasConvertedOperand bool
	operandColumns      map[*pg.Node]*catalog.Column
	// testsEveryCast is true if shareTimeInCasts does not apply.
	testsEveryCast bool
	// hasViewTimeCast is true if a view has a conversion of timecast.go or timeconversion.go, which can be tested only if canExpandViews is true.
	hasViewTimeCast bool
	// viewDepth is the number of views around the current node, and viewBytes the length of all their queries.
	viewDepth, viewBytes int
	// viewHasRowSecurity is true if a view reads a table that has policies.
	viewHasRowSecurity   bool
	viewHasLockingClause bool
	// needsEarlyFilter is true if a rewrite must hide follower rows before the statement's own conditions see them.
	needsEarlyFilter bool

	gatherRoles
	dependence schemaDependence
	// trace is nil unless a gatherPlanner needs it.
	trace *nameTrace
}

// queryLevel is the result of analyzing one SELECT, INSERT, UPDATE or DELETE.
type queryLevel struct {
	output *source
	// scope is nil for a set operation or VALUES.
	scope *scope
	// isRowWise is true if each output row depends on one row of the FROM clause only.
	isRowWise bool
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
	return runTracingAnalyzer(statement, tables, searchPath, nil)
}

func runTracingAnalyzer(statement *pg.Node, tables *schema, searchPath SearchPath, trace *nameTrace) (*analyzer, queryLevel) {
	a := &analyzer{schema: tables, searchPath: searchPath, parameters: make(map[int32]*parameter), settingCalls: listSettingCalls(statement)}
	a.viewReferences, a.operandColumns, a.trace = map[*pg.Node]viewReference{}, map[*pg.Node]*catalog.Column{}, trace
	walkNodes(a.inspectNode, statement)
	return a, a.analyzeStatement(stripExplain(statement), nil)
}

func (a *analyzer) recordRefusal(err *Error) {
	if a.err == nil {
		a.err = err
	}
}

// inspectNode does the checks that need no scope.
func (a *analyzer) inspectNode(node *pg.Node) bool {
	a.inspectEffects(node)
	a.inspectSchemaDependence(node)
	switch typed := node.Node.(type) {
	case *pg.Node_ParamRef:
		number := typed.ParamRef.Number
		if number < 1 || number > MaxParameterCount {
			a.recordRefusal(&Error{Code: codeLimitExceeded, Message: fmt.Sprintf("parameter $%d is not in $1 to $%d", number, MaxParameterCount)})
		}
		if a.parameters[number] == nil {
			a.parameters[number] = &parameter{index: int(number) - 1}
		}
		a.parameters[number].referenceCount++
		a.parameterCount = max(a.parameterCount, int(number))
	case *pg.Node_FuncCall:
		a.inspectCall(typed.FuncCall)
	case *pg.Node_TypeCast:
		a.usesCatalog = a.usesCatalog || slices.Contains([]string{"oid", "regtype", "regclass"}, getBuiltinName(typed.TypeCast.TypeName.Names))
	case *pg.Node_LockingClause:
		a.hasLockingClause, a.viewHasLockingClause = true, a.viewHasLockingClause || a.expandedViews != nil
		a.skipsLocked = a.skipsLocked || typed.LockingClause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip
	case *pg.Node_SubLink:
		if typed.SubLink.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
			a.arrayQueries = append(a.arrayQueries, typed.SubLink.Subselect.GetSelectStmt())
		}
	case *pg.Node_CurrentOfExpr:
		a.recordRefusal(newRefusal("Identify the row by its key.", "WHERE CURRENT OF is not supported: the router stores the rows of cursors"))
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
		a.addAssignedKeys(table, update.TargetList)
		level := a.analyzeModification(table, update.Relation, update.FromClause, &update.WhereClause, a.analyzeWith(update.WithClause, outer))
		a.analyzeAssignments(level, update.TargetList)
		return a.analyzeReturning(level, update.ReturningList)
	case *pg.Node_DeleteStmt:
		deletion := typed.DeleteStmt
		table := a.findWritableTable(deletion.Relation)
		level := a.analyzeModification(table, deletion.Relation, deletion.UsingClause, &deletion.WhereClause,
			a.analyzeWith(deletion.WithClause, outer))
		return a.analyzeReturning(level, deletion.ReturningList)
	}
	a.recordRefusal(newRefusal("Use SELECT, INSERT, UPDATE or DELETE.", "the router does not support this statement inside WITH or EXPLAIN"))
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
			table := node.GetCommonTableExpr()
			inner.commonTables[table.Ctename] = listRecursiveColumns(table.Ctequery.GetSelectStmt()).renameColumns(table.Ctename,
				table.Aliascolnames)
		}
	}
	for _, node := range clause.Ctes {
		table := node.GetCommonTableExpr()
		if level := a.analyzeStatement(table.Ctequery, inner); !clause.Recursive {
			inner.commonTables[table.Ctename] = level.output.renameColumns(table.Ctename, table.Aliascolnames)
		}
	}
	return inner
}

// listRecursiveColumns returns the column names that are known before query, which may be nil, is analyzed.
func listRecursiveColumns(query *pg.SelectStmt) *source {
	for query.GetLarg() != nil {
		query = query.Larg
	}
	return (&scope{}).listOutput(query.GetTargetList()).keepNames()
}

func (a *analyzer) analyzeSelect(statement *pg.SelectStmt, outer *scope) queryLevel {
	if isViewPrivilegeCheck(statement) {
		return queryLevel{output: &source{}}
	}
	if statement.IntoClause != nil {
		a.recordRefusal(newRefusal("Use CREATE TABLE and INSERT.", "SELECT INTO is not supported: the rows would not be placed by the shard key"))
	}
	relationCount := len(a.relations)
	outer = a.analyzeWith(statement.WithClause, outer)
	modifiers := append(slices.Clone(statement.SortClause), statement.LimitCount, statement.LimitOffset)
	if statement.Larg != nil || len(statement.ValuesLists) > 0 {
		output := &source{isIncomplete: true}
		if statement.Larg != nil {
			output = a.analyzeSelect(statement.Larg, outer).output.keepNames()
			a.analyzeSelect(statement.Rarg, outer)
		}
		a.analyzeExpressions(&scope{parent: outer}, statement.ValuesLists...)
		a.analyzeExpressions(newOpaqueScope(outer), modifiers...)
		a.addReferenceLevel(statement, queryLevel{output: output}, relationCount)
		return queryLevel{output: output}
	}

	level := a.analyzeFromClause(statement.FromClause, outer, namespace{})
	for _, read := range level.relations {
		if slices.Contains(statement.FromClause, read.fromItem) {
			read.enclosingWhereClause = &statement.WhereClause
		}
	}
	a.inspectReferenceLocks(statement)
	a.analyzeWhere(level, &statement.WhereClause)
	grouping := slices.Concat(statement.DistinctClause, statement.GroupClause, statement.WindowClause)
	a.analyzeExpressions(level, slices.Concat(statement.TargetList, grouping, modifiers, []*pg.Node{statement.HavingClause})...)
	a.keepOutputNames(statement)
	analyzed := queryLevel{
		output: a.listLimitedOutput(level, statement.TargetList),
		scope:  level,
		isRowWise: len(grouping)+len(statement.SortClause) == 0 && statement.HavingClause == nil &&
			statement.LimitCount == nil && statement.LimitOffset == nil && !a.schema.containsAggregate(statement.TargetList...),
	}
	a.trace.addLevel(statement, analyzed)
	a.addReferenceLevel(statement, analyzed, relationCount)
	return analyzed
}

func (a *analyzer) analyzeWhere(level *scope, clause **pg.Node) {
	condition{a, level, level.relations}.analyzeExpression(*clause)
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
		a.inspectAttributes(level, node)
		a.addViewReference(level, node)
		a.markTargetRead(level, node)
		a.inspectNowOperands(level, node)
		a.inspectTimeCast(level, node)
		a.inspectCastOperands(level, node)
		a.trace.addColumn(level, node)
		if node.GetFuncCall().GetOver() == nil && a.schema.isAggregate(node) {
			a.inspectAggregateLevel(level, node)
		}
		return true
	}, nodes...)
}
