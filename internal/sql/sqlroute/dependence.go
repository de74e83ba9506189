package sqlroute

import (
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// schemaDependence says what a migration can change that would make a plan wrong without an error of a shard.
type schemaDependence struct {
	// usesDefinitions is true if the statement reads a view or calls a user's function.
	usesDefinitions bool
	// reachesStoredCode is true if it can run a user's function in any way, or a policy that is not self-contained.
	reachesStoredCode bool
	// plainTableNames has the tables without policies, in the SQL form in which the statement names them.
	plainTableNames []string
	// policyTableNames has the unqualified names of the other tables.
	policyTableNames []string
	// hasExpression is true for a call, a cast or an operator.
	hasExpression bool
	// hasRangeParameter is true if isRangeParameter is true of a node.
	hasRangeParameter bool
	// hasImplicitColumns is true for *, a natural join, and an INSERT without a column list.
	hasImplicitColumns bool
	sortsByOrdinal     bool
	// tables has the tables that the statement names.
	tables []*catalog.Table
	// unlistedKeys has those that the statement supplies.
	unlistedKeys        []unlistedKey
	writesUnknownColumn bool
	// shardDependentCode has the code that the statement can run, and that uses the rows of sharded tables.
	shardDependentCode []dependentCode
	// hasDeferrableCode is true if the statement can queue a deferrable trigger.
	hasDeferrableCode bool
	// sequenceTexts has the SQL of the views and functions that can name a sequence for nextval.
	sequenceTexts [][]byte
}

func (a *analyzer) inspectSchemaDependence(node *pg.Node) {
	a.inspectUnlistedKeys(node)
	a.inspectShardDependentCode(node)
	a.inspectKeywordCall(node)
	a.dependence.hasExpression = a.dependence.hasExpression || node.GetFuncCall() != nil || node.GetTypeCast() != nil || node.GetAExpr() != nil
	a.dependence.hasRangeParameter = a.dependence.hasRangeParameter || isRangeParameter(node)
	table := a.findWrittenTable(node)
	if reference := node.GetRangeVar(); reference != nil {
		table = a.schema.findRelation(reference, a.searchPath).table
	}
	if table != nil {
		a.dependence.tables = appendDistinct(a.dependence.tables, table)
	}
	switch insert := node.GetInsertStmt(); {
	case isStar(node), node.GetJoinExpr().GetIsNatural(), insert != nil && len(insert.Cols) == 0:
		a.dependence.hasImplicitColumns = true
	case node.GetSortBy().GetNode().GetAConst() != nil:
		a.dependence.sortsByOrdinal = true
	case node.GetFuncCall() != nil && a.schema.findUserFunction(node.GetFuncCall()) != nil:
		a.dependence.usesDefinitions = true
	}
}

// UsesDefinitions reports whether the plan is right only under the planner's definitions of views and functions.
func (p *Plan) UsesDefinitions() bool { return p.query != nil && p.query.dependence.usesDefinitions }

// CanQueueDeferredCode reports whether the commit can run a trigger of the statement.
func (p *Plan) CanQueueDeferredCode() bool {
	return p.query != nil && p.query.dependence.hasDeferrableCode
}

// HasImplicitColumns reports whether a Gather or an Evaluation is right only under the map's lists of columns.
func (p *Plan) HasImplicitColumns() bool {
	return p.query != nil && p.query.dependence.hasImplicitColumns
}

// ExpandsColumns reports whether the texts of route are right only under the map's lists of columns.
func (p *Plan) ExpandsColumns(route *Route) bool {
	if !p.HasImplicitColumns() {
		return false
	}
	if route.merge != nil {
		return route.merge.isGrouped || p.query.dependence.sortsByOrdinal
	}
	addsTimeDefaults := p.query.effects.hasTimeText && (route.NeedsTimeSetting || route.TimeArgument != nil)
	return addsTimeDefaults && p.CommandTag == "INSERT"
}

// HasSameColumns reports whether each table whose columns the plan can depend on has the same ones in laterTables.
func (p *Plan) HasSameColumns(laterTables []catalog.Table) bool {
	isChanged := func(table *catalog.Table) bool {
		return !slices.ContainsFunc(laterTables, func(later catalog.Table) bool {
			return later.Name == table.Name && later.Schema == table.Schema && reflect.DeepEqual(later.Columns, table.Columns)
		})
	}
	if p.UsesDefinitions() { // A function can return the rows of any table.
		return !slices.ContainsFunc(p.schema.tables, func(table catalog.Table) bool { return isChanged(&table) })
	}
	return p.query != nil && !slices.ContainsFunc(p.query.dependence.tables, isChanged)
}
