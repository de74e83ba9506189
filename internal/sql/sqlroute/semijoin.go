package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
)

// semiJoin restricts a column of one fragment to the values that a column of another fragment has.
type semiJoin struct {
	source, restricted             *fragment
	sourceColumn, restrictedColumn int
}

// findSemiJoin returns the first implication from a column of source to one of restricted.
func findSemiJoin(source, restricted *fragment) (_ semiJoin, isFound bool) {
	for sourceIndex, from := range source.columns {
		for restrictedIndex, to := range restricted.columns {
			if from.term != nil && slices.Contains(from.term.implied, to.term) {
				return semiJoin{source, restricted, sourceIndex, restrictedIndex}, true
			}
		}
	}
	return semiJoin{}, false
}

// The ranks of a fragment, by the number of rows that it probably has.
const (
	rankLocatorValues = iota
	rankColumnValues
	rankFiltered
	rankUnfiltered
)

func (g *gatherPlanner) rankFragment(ranked *fragment) int {
	switch {
	case ranked.query.LimitCount != nil, ranked.hasTargetKeys:
		return rankLocatorValues
	case ranked.query.WhereClause == nil:
		return rankUnfiltered
	}
	rank := rankFiltered
	for _, column := range ranked.columns {
		if column.term == nil {
			continue
		}
		for _, other := range column.term.relation.terms {
			isInLocator := func(key locator) bool { return slices.Contains(key.columns, other.column.Name) }
			if other.constraint != nil && slices.ContainsFunc(g.schema.locators[other.relation.table], isInLocator) {
				return rankLocatorValues
			} else if other.constraint != nil {
				rank = rankColumnValues
			}
		}
	}
	return rank
}

// listSemiJoins returns a forest of semi-joins, whose roots are the fragments with the most selective conditions.
func (g *gatherPlanner) listSemiJoins() (joins []semiJoin) {
	remaining := slices.Clone(g.fragments)
	slices.SortStableFunc(remaining, func(first, second *fragment) int { return cmp.Compare(g.rankFragment(first), g.rankFragment(second)) })
	for len(remaining) > 0 && g.rankFragment(remaining[0]) != rankUnfiltered {
		reached := []*fragment{remaining[0]}
		for remaining = remaining[1:]; len(reached) > 0; reached = reached[1:] {
			remaining = slices.DeleteFunc(remaining, func(restricted *fragment) bool {
				join, isFound := findSemiJoin(reached[0], restricted)
				if isFound {
					joins, reached = append(joins, join), append(reached, restricted)
				}
				return isFound
			})
		}
	}
	return joins
}

// addSemiJoin restricts a fragment to the elements of the array in $parameter.
func (g *gatherPlanner) addSemiJoin(join semiJoin, parameter int) {
	query, keyType := join.restricted.query, join.restricted.columns[join.restrictedColumn].term.column.KeyType
	column := g.formatExpression(query.TargetList[join.restrictedColumn].GetResTarget().Val)
	addConjunct(&query.WhereClause, g.parseExpression(fmt.Sprintf("%s OPERATOR(pg_catalog.=) ANY ($%d::pg_catalog.%s[])",
		column, parameter, cmp.Or(hintTypeNames[keyType], string(keyType)))))
}
