package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A view that is replaced by its query loses the privileges and policies of its owner. So follower
// rows are hidden by a condition on the view's output, if that is equivalent to one on its tables.

// listViewOutputs returns, for each relation inside a view, a relation that stands for the outermost view's
// output. It returns nil if that is impossible for one of them.
func (a *analyzer) listViewOutputs(target *shardmap.Layout) map[*relation]*relation {
	if a.hasLockingClause {
		return nil
	}
	outputs := map[*relation]*relation{}
	for _, view := range slices.Backward(a.expandedViews) { // A view precedes the views that it reads.
		for _, inner := range view.relations {
			item := inner.fromItem
			if nested := outputs[inner]; nested != nil {
				item = nested.fromItem
			}
			if outputs[inner] = view.describeOutput(inner, target); outputs[inner] == nil || !isPreservedItem(item, view.rowWiseItems...) {
				return nil
			}
		}
	}
	return outputs
}

// describeOutput returns nil unless the view has each column of inner's key in target, unchanged and under a unique name.
func (v expandedView) describeOutput(inner *relation, target *shardmap.Layout) *relation {
	output := &relation{table: inner.table, scopeName: v.output.name, fromItem: v.item}
	for _, keyColumn := range target.TableKeys[inner.table.FormatName()].Columns {
		index := slices.IndexFunc(v.output.columns, func(column sourceColumn) bool {
			return column.term != nil && column.term.relation == inner && column.term.column.Name == keyColumn.Name
		})
		if index < 0 {
			return nil
		}
		column, matchCount := v.output.findColumn(v.output.columns[index].name)
		if matchCount != 1 {
			return nil
		}
		output.terms, output.columnAliases = append(output.terms, *column.term), append(output.columnAliases, pg.MakeStrNode(column.name))
	}
	return output
}

// isPreservedItem reports whether item is one of fromItems, or is in their joins and on no nullable side.
func isPreservedItem(item *pg.Node, fromItems ...*pg.Node) bool {
	return slices.ContainsFunc(fromItems, func(candidate *pg.Node) bool {
		switch join := candidate.GetJoinExpr(); join.GetJointype() {
		case pg.JoinType_JOIN_INNER:
			return isPreservedItem(item, join.Larg, join.Rarg)
		case pg.JoinType_JOIN_LEFT:
			return isPreservedItem(item, join.Larg)
		case pg.JoinType_JOIN_RIGHT:
			return isPreservedItem(item, join.Rarg)
		default:
			return candidate == item
		}
	})
}
