package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

// IsPointRead reports whether the statement only looks up one value of a unique index of one table.
// Such a statement is short, and running it twice has no effect.
func (p *Plan) IsPointRead() bool {
	return p.Kind == KindRead && p.query.isPointRead && !p.query.readsReferenceTable
}

func isPointRead(selection *pg.SelectStmt, relations []*relation) bool {
	if len(relations) != 1 || len(selection.GetFromClause()) != 1 || selection.FromClause[0] != relations[0].fromItem {
		return false
	}
	isUnbounded := false
	syntax.WalkFields(func(node *pg.Node) bool {
		isUnbounded = isUnbounded || node.GetFuncCall() != nil || node.GetSubLink() != nil || node.GetCommonTableExpr() != nil
		return !isUnbounded
	}, selection.ProtoReflect())
	return !isUnbounded && slices.ContainsFunc(relations[0].table.UniqueIndexes, relations[0].hasOneValueOf)
}

// hasOneValueOf reports whether the constraints give each column of index one value other than NULL.
func (r *relation) hasOneValueOf(index catalog.UniqueIndex) bool {
	constrainedCount := 0
	for _, column := range r.terms {
		if slices.Contains(index.Columns, column.column.Name) && column.constraint.isSingleValue() && !column.constraint[0].constant.isNull {
			constrainedCount++
		}
	}
	return !index.IsExclusion && index.Predicate == "" && constrainedCount == len(index.Expressions)
}
