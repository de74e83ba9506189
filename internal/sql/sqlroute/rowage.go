package sqlroute

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// RowAgeShards selects the shards on which a point read gets Target.ChecksRowAge.
type RowAgeShards interface {
	NeedsRowAge(shard string) bool
}

// returnsOnlyItsRow reports whether a row of selection, a point read of read, is a function of one stored row, whose xmin it can name.
func returnsOnlyItsRow(selection *pg.SelectStmt, read *relation) bool {
	return selection.GroupClause == nil && selection.HavingClause == nil && read.columnAliases == nil && read.fromItem.GetRangeVar() != nil
}

// checksRowAge returns the value of Target.ChecksRowAge for the only destination of route.
func (p *Plan) checksRowAge(request *Request, route *Route) bool {
	if request.RowAgeShards == nil || !p.IsPointRead() || !p.query.returnsOnlyItsRow || len(route.destinations) != 1 || route.CanMissMovingRow ||
		route.isMirrored || p.NeedsObjectAssertion(true, false) {
		return false
	}
	// Only the right to read every column includes xmin.
	definition := p.schema.findDefinition(p.query.references[0].table)
	return len(definition.UnreadableColumns) == 0 && request.RowAgeShards.NeedsRowAge(route.destinations[0].Shard)
}

func (a *analyzer) addRowAgeCheck(statement *pg.Node) {
	clause := &statement.GetSelectStmt().WhereClause
	addConjunct(clause, a.parseExpression(fencesql.RowAgePlanCheck))
	addConjunct(clause, a.parseExpression(fencesql.FormatRowAgeCheck(a.formatQualifier(a.relations[0]))))
}
