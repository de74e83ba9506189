package sqlroute

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// mergePlan says how the rows of several shards become the client's rows.
//
// Each shard returns one hidden column: the hexadecimal text of a record in
// binary format, which has the type and the value of every expression that the
// merge needs. So the merge depends neither on the client's result formats and
// settings nor on a RowDescription.
type mergePlan struct {
	// fieldCount is the number of fields of the hidden record. Without fields there is no hidden column.
	fieldCount int
	// defaultCollationField says whether the database's collation is the order of the bytes.
	defaultCollationField int
	// isGrouped is true if rows with equal groupKeys are combined.
	isGrouped  bool
	groupKeys  []probe
	aggregates []aggregate
	sortKeys   []sortKey
	// castsAggregate is true if each shard converts its partial result, which can fail although the total would not.
	castsAggregate bool
	// limit and offset are nil if absent.
	limit, offset *operand
	// textRanks has the rank of each value of a field. It is nil except in one execution's copy of the plan.
	textRanks map[int]map[string]int64
}

// noField is the index of a field that the hidden record does not have.
const noField = -1

// probe has the indexes of the fields that make one expression comparable.
type probe struct {
	value int
	// collation has the name of the value's collation, unless the value cannot be text.
	collation int
	// enumRank has the position of an enum's label, or zero, if the value can be an enum.
	enumRank int
	// isTableColumn is true if the expression is a column of an application table.
	isTableColumn bool
}

type sortKey struct {
	probe
	// aggregateIndex is the aggregate whose result is the key, or noField.
	aggregateIndex             int
	isDescending, isNullsFirst bool
}

// aggregateFunction is how partial results are combined. count is a sum of counts.
type aggregateFunction int

const (
	functionSum aggregateFunction = iota + 1
	functionAverage
	functionMinimum
	functionMaximum
)

var aggregateFunctions = map[string]aggregateFunction{
	"count": functionSum, "sum": functionSum, "avg": functionAverage,
	"min": functionMinimum, "bool_and": functionMinimum, "every": functionMinimum,
	"max": functionMaximum, "bool_or": functionMaximum,
}

type aggregate struct {
	function aggregateFunction
	// outputIndex is the client's column, or noField if only ORDER BY uses the result.
	outputIndex int
	// partial is the shard's sum, minimum or maximum.
	partial probe
	// countField has the shard's count, for an average.
	countField int
}

// mergePlanner builds a mergePlan and the expressions of its hidden record.
type mergePlanner struct {
	*analyzer
	top    queryLevel
	plan   *mergePlan
	fields []hiddenField
	// sortExpressions has what each ORDER BY item stands for.
	sortExpressions []*pg.Node
	// refusal is the first reason why the statement cannot be merged.
	refusal *Error
}

// planMerge returns the plan for a top-level SELECT, which is nil if concatenation suffices.
func (a *analyzer) planMerge(statement *pg.SelectStmt, top queryLevel) (*mergePlan, *Error) {
	planner := a.runMergePlanner(statement, top)
	plan := planner.plan
	if planner.refusal != nil || !plan.isGrouped && plan.fieldCount == 0 && plan.limit == nil && plan.offset == nil {
		return nil, planner.refusal
	}
	return plan, nil
}

func (a *analyzer) runMergePlanner(statement *pg.SelectStmt, top queryLevel) *mergePlanner {
	p := &mergePlanner{analyzer: a, top: top, plan: &mergePlan{defaultCollationField: noField}}
	results := slices.Concat(statement.TargetList, statement.SortClause)
	isDistinct, isAggregated := len(statement.DistinctClause) > 0, len(statement.GroupClause) > 0 || p.schema.containsAggregate(results...)
	switch {
	case len(statement.WindowClause) > 0, containsCall(func(call *pg.FuncCall) bool { return call.Over != nil }, results...):
		p.refuseFeature("a window function")
	case statement.HavingClause != nil:
		p.refuseFeature("HAVING")
	case statement.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		p.refuseFeature("WITH TIES")
	case isDistinct && statement.DistinctClause[0].GetNode() != nil:
		p.refuseFeature("DISTINCT ON")
	case isDistinct && isAggregated:
		p.refuseFeature("DISTINCT with aggregates")
	case isDistinct:
		p.planDistinct()
	case isAggregated:
		p.planAggregation(statement)
	}
	for _, item := range statement.SortClause {
		p.planSortKey(item.GetSortBy())
	}
	p.plan.limit, p.plan.offset = p.parseRowCount(statement.LimitCount), p.parseRowCount(statement.LimitOffset)
	p.plan.fieldCount = len(p.fields)
	return p
}

func (p *mergePlanner) refuseFeature(feature string) {
	if p.refusal == nil {
		p.refusal = refuseFanOut(feature)
	}
}

func (p *mergePlanner) parseRowCount(node *pg.Node) *operand {
	if node == nil {
		return nil
	}
	rowCount, isExact := p.parseOperand(node, operand{casts: []keyspace.Type{keyspace.TypeInteger}})
	if !isExact {
		p.refuseFeature("a LIMIT or OFFSET that is not an integer constant or a parameter")
	}
	return &rowCount
}

func (p *mergePlanner) planDistinct() {
	p.plan.isGrouped = true
	if p.top.output.isIncomplete {
		p.refuseFeature("DISTINCT of columns that the router does not know")
	}
	for _, column := range p.top.output.columns {
		p.addGroupKey(column.expression)
	}
}

func (p *mergePlanner) planAggregation(statement *pg.SelectStmt) {
	p.plan.isGrouped = true
	if p.top.output.isIncomplete || p.schema.containsClass(statement.TargetList, classSet) {
		p.refuseFeature("an aggregation with a set-returning function or with columns that the router does not know")
	}
	for _, item := range statement.GroupClause {
		if item.GetGroupingSet() != nil {
			p.refuseFeature("a grouping set")
			return
		}
		p.addGroupKey(p.top.resolveGroupItem(item))
	}
	// Every other column is a function of the group's key, so any shard's value is right.
	for index, column := range p.top.output.columns {
		if p.schema.containsAggregate(column.expression) {
			p.addAggregate(column.expression, index)
		}
	}
}

func (p *mergePlanner) addGroupKey(expression *pg.Node) {
	if containsNode(isClockRead, expression) {
		p.refuseFeature("grouping by the current time, which differs between shards,")
	}
	p.plan.groupKeys = append(p.plan.groupKeys, p.addProbe(expression))
}

func (p *mergePlanner) planSortKey(item *pg.SortBy) {
	if item.SortbyDir == pg.SortByDir_SORTBY_USING {
		p.refuseFeature("ORDER BY ... USING")
	}
	key := sortKey{aggregateIndex: noField, isDescending: item.SortbyDir == pg.SortByDir_SORTBY_DESC}
	key.isNullsFirst = item.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST ||
		key.isDescending && item.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
	expression := p.top.resolveSortItem(item.Node)
	key.probe, p.sortExpressions = p.addProbe(expression), append(p.sortExpressions, expression)
	if p.schema.containsAggregate(expression) {
		key.aggregateIndex = len(p.plan.aggregates)
		p.addAggregate(expression, noField)
	}
	p.plan.sortKeys = append(p.plan.sortKeys, key)
}

// addAggregate plans an expression that is one aggregate call, possibly inside casts and COALESCE.
func (p *mergePlanner) addAggregate(expression *pg.Node, outputIndex int) {
	call := stripWrappers(expression).GetFuncCall()
	name := getBuiltinName(call.GetFuncname())
	added := aggregate{function: aggregateFunctions[name], outputIndex: outputIndex, countField: noField}
	if call == nil || !p.schema.isAggregateCall(call) {
		p.refuseFeature("an expression of aggregates")
		return
	}
	switch function := p.schema.findUserFunction(call); {
	case added.function == 0:
		p.refuseFeature("aggregate " + getString(call.Funcname[len(call.Funcname)-1]))
	case len(call.Args) > 1, function != nil && function.canOverrideAggregate:
		p.refuseFeature("a call of " + name + " that can be user-defined (write pg_catalog." + name + " for the built-in aggregate)")
	case added.function == functionMinimum, added.function == functionMaximum:
		// The shard with the extreme value has already applied the wrappers to it.
		added.partial = p.addProbe(stripWrappers(expression))
	case call.AggDistinct:
		p.refuseFeature(name + "(DISTINCT)")
	case added.function == functionAverage && expression.GetFuncCall() != nil:
		added.partial.value = p.addField(fieldValue, makeCallNode(call, "sum"))
		added.countField = p.addField(fieldValue, makeCallNode(call, "count"))
	case added.function == functionSum && p.isAdditive(expression):
		added.partial.value = p.addField(fieldValue, expression)
	default:
		p.refuseFeature("this cast or COALESCE of " + name)
	}
	p.plan.aggregates = append(p.plan.aggregates, added)
	isCastOfCall := func(node *pg.Node) bool {
		return node.GetTypeCast() != nil && stripWrappers(node).GetFuncCall() == call
	}
	p.plan.castsAggregate = p.plan.castsAggregate || name != "count" && containsNode(isCastOfCall, expression)
}

// stripWrappers returns the expression inside casts and COALESCE(expression, constant or parameter).
func stripWrappers(node *pg.Node) *pg.Node {
	if cast := node.GetTypeCast(); cast != nil {
		return stripWrappers(cast.Arg)
	}
	if arguments := node.GetCoalesceExpr().GetArgs(); len(arguments) == 2 {
		if fallback := stripWrappers(arguments[1]); fallback.GetAConst() != nil || fallback.GetParamRef() != nil {
			return stripWrappers(arguments[0])
		}
	}
	return node
}

// isAdditive reports whether a wrapped count or sum equals the sum of its values on the shards.
func (p *mergePlanner) isAdditive(node *pg.Node) bool {
	if arguments := node.GetCoalesceExpr().GetArgs(); arguments != nil {
		zero := arguments[1].GetAConst().GetIval()
		return zero != nil && zero.Ival == 0 && p.isAdditive(arguments[0])
	}
	cast := node.GetTypeCast()
	if cast == nil {
		return true
	}
	call := stripWrappers(node).GetFuncCall()
	isInteger := getBuiltinName(call.Funcname) == "count"
	if len(call.Args) == 1 && !isInteger {
		column := p.top.scope.resolveTerm(call.Args[0])
		isInteger = column != nil && column.column.KeyType == keyspace.TypeInteger
	}
	return isInteger && slices.Contains([]string{"int4", "int8", "numeric"}, getBuiltinName(cast.TypeName.Names)) &&
		len(cast.TypeName.Typmods)+len(cast.TypeName.ArrayBounds) == 0 && p.isAdditive(cast.Arg)
}

// makeCallNode returns call with the built-in function called name.
func makeCallNode(call *pg.FuncCall, name string) *pg.Node {
	node := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode(name)}, call.Args, 0)
	node.GetFuncCall().AggFilter, node.GetFuncCall().Funcformat = call.AggFilter, pg.CoercionForm_COERCE_EXPLICIT_CALL
	return node
}

// addProbe adds the fields that make expression comparable. A nil expression is one that could not be resolved.
func (p *mergePlanner) addProbe(expression *pg.Node) probe {
	if expression == nil {
		p.refuseFeature("an ORDER BY, GROUP BY or DISTINCT item that the router cannot resolve")
	}
	// The hidden record evaluates the expression a second time.
	if p.schema.containsClass([]*pg.Node{expression}, classVolatile, classSet) {
		p.refuseFeature("sorting or grouping by a volatile or set-returning function")
	}
	column := p.top.scope.resolveTerm(expression)
	added := probe{value: p.addField(fieldValue, expression), collation: noField, enumRank: noField, isTableColumn: column != nil}
	if column == nil || column.column.BuiltInTypeOID == 0 || isTextType(column.column.BuiltInTypeOID) {
		added.collation = p.addField(fieldCollation, expression)
		if p.plan.defaultCollationField == noField {
			p.plan.defaultCollationField = p.addField(fieldDefaultCollation, nil)
		}
	}
	if column != nil && column.column.BuiltInTypeOID == 0 {
		added.enumRank = p.addField(fieldEnumRank, expression)
	}
	return added
}

func isTextType(typeOID uint32) bool {
	return typeOID == pgtype.TextOID || typeOID == pgtype.VarcharOID || typeOID == pgtype.BPCharOID || typeOID == pgtype.NameOID
}

func (p *mergePlanner) addField(format string, expression *pg.Node) int {
	p.fields = append(p.fields, hiddenField{format, expression})
	return len(p.fields) - 1
}
