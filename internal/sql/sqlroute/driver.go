package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// driver is a reference that can partition the work: every row of a FROM clause derives from exactly one of its rows, or from
// one group of them. The shards' results then add up to the whole, if each has the other references' rows that its own rows need.
type driver struct {
	referenceIndex int
	// groupings has the reference's columns among the keys of each GROUP BY or DISTINCT that its rows pass.
	groupings [][]string
}

// queryPart is a set of references whose rows each shard combines. Only the read of a Gather has more than one.
type queryPart struct {
	referenceIndexes []int
	drivers          []driver
}

func newQueryPart(relations []*relation, drivers []driver) queryPart {
	part := queryPart{drivers: drivers}
	for _, member := range relations {
		part.referenceIndexes = append(part.referenceIndexes, member.index)
	}
	return part
}

// listResults returns the clauses of statement that are evaluated after its GROUP BY.
func listResults(statement *pg.SelectStmt) []*pg.Node {
	having := []*pg.Node{statement.HavingClause}
	return slices.Concat(statement.TargetList, having, statement.WindowClause, statement.DistinctClause, statement.SortClause)
}

func hasWindowFunction(statement *pg.SelectStmt) bool {
	isWindowCall := func(node *pg.Node) bool {
		return node.GetFuncCall().GetOver() != nil || node.GetJsonArrayAgg().GetConstructor().GetOver() != nil ||
			node.GetJsonObjectAgg().GetConstructor().GetOver() != nil
	}
	return len(statement.WindowClause) > 0 || containsNode(isWindowCall, listResults(statement)...)
}

func hasDistinctOn(statement *pg.SelectStmt) bool {
	return len(statement.DistinctClause) > 0 && statement.DistinctClause[0].GetNode() != nil
}

func (a *analyzer) isAggregated(statement *pg.SelectStmt) bool {
	return len(statement.GroupClause) > 0 || statement.HavingClause != nil || a.schema.containsAggregate(listResults(statement)...)
}

// listGroupKeys returns the expressions of the GROUP BY of statement. isPlain is false for a grouping set or an unresolved item.
func (l queryLevel) listGroupKeys(statement *pg.SelectStmt) (keys []*pg.Node, isPlain bool) {
	for _, item := range statement.GroupClause {
		key := l.resolveGroupItem(item)
		if key == nil || key.GetGroupingSet() != nil || key.GetRowExpr() != nil {
			return nil, false
		}
		keys = append(keys, key)
	}
	return keys, true
}

// addGrouping returns drivers after a GROUP BY or DISTINCT with keys, or nil if there are no keys.
func (l queryLevel) addGrouping(drivers []driver, keys []*pg.Node) (grouped []driver) {
	if len(keys) == 0 {
		return nil
	}
	for _, candidate := range drivers {
		var columns []string
		for _, key := range keys {
			column := l.scope.resolveTerm(key)
			if column.isKeyCandidate() && column.relation.index == candidate.referenceIndex {
				columns = append(columns, column.column.Name)
			}
		}
		grouped = append(grouped, driver{candidate.referenceIndex, append(slices.Clip(candidate.groupings), columns)})
	}
	return grouped
}

// listGroupDrivers returns the drivers of the groups of statement, which is aggregated.
func (l queryLevel) listGroupDrivers(statement *pg.SelectStmt) []driver {
	keys, _ := l.listGroupKeys(statement)
	return l.addGrouping(l.scope.drivers, keys)
}

// describeSubquery returns what level, the result of analyzing statement, contributes as the FROM item called columns.
//
// An output column of GROUP BY or DISTINCT is equal in all rows of its group, so a condition on it also restricts those rows.
func (a *analyzer) describeSubquery(statement *pg.SelectStmt, level queryLevel, columns *source) namespace {
	if statement == nil || level.scope == nil {
		return newNamespace(columns)
	}
	item := newNamespace(columns, level.scope.relations...)
	item.drivers = level.scope.drivers
	if level.isRowWise {
		return item
	}
	isOrdered := len(statement.SortClause) > 0 || statement.LimitCount != nil || statement.LimitOffset != nil
	keys, _ := level.listGroupKeys(statement)
	if isOrdered || hasDistinctOn(statement) || hasWindowFunction(statement) || keys == nil && a.isAggregated(statement) {
		return newNamespace(columns)
	}
	if keys != nil {
		item.drivers = level.addGrouping(item.drivers, keys)
	}
	if len(statement.DistinctClause) > 0 {
		item.drivers = level.addGrouping(item.drivers, level.listOutputExpressions())
	}
	return item
}

func (l queryLevel) listOutputExpressions() (expressions []*pg.Node) {
	for _, column := range l.output.columns {
		expressions = append(expressions, column.expression)
	}
	return expressions
}
