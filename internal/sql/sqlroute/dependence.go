package sqlroute

import pg "github.com/pganalyze/pg_query_go/v6"

// schemaDependence says what a migration can change that would make a plan wrong without an error of a shard.
type schemaDependence struct {
	// usesDefinitions is true if the statement reads a view or calls a user's function.
	usesDefinitions bool
	// hasImplicitColumns is true for *, a natural join, and an INSERT without a column list.
	hasImplicitColumns bool
	sortsByOrdinal     bool
}

func (a *analyzer) inspectSchemaDependence(node *pg.Node) {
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
