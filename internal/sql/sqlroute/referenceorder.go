package sqlroute

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
)

// One server evaluates an uncorrelated subquery once. Each shard of a fan-out evaluates it on its own copies of the reference
// tables, whose rows are in another physical order. If that order can affect the result, the rewrite makes it total.

var (
	orderedAggregatePattern = regexp.MustCompile(`^(array_agg|string_agg|xmlagg|jsonb?_(object_)?agg\w*)$`)
	// orderedWindowPattern matches the window functions that ignore peers and frames, which more sort keys would change.
	orderedWindowPattern = regexp.MustCompile(`^(row_number|ntile|lag|lead)$`)
)

// referenceLevel is an uncorrelated SELECT without sharded tables.
type referenceLevel struct {
	queryLevel
	statement *pg.SelectStmt
	isInView  bool
	// isArray is true for the query of ARRAY(SELECT ...).
	isArray bool
}

// addReferenceLevel follows the analysis of statement, before which a.relations had relationCount elements.
func (a *analyzer) addReferenceLevel(statement *pg.SelectStmt, level queryLevel, relationCount int) {
	isOuterColumn := func(node *pg.Node) bool {
		_, owner := level.scope.resolveColumn(node)
		return owner != nil && owner != level.scope
	}
	if a.readsReferenceTable && len(a.relations) == relationCount && !containsNode(isOuterColumn, statement.WhereClause) {
		isArray := slices.Contains(a.arrayQueries, statement)
		a.referenceLevels = append(a.referenceLevels, referenceLevel{level, statement, a.viewDepth > 0, isArray})
	}
}

// listOrderedInputs returns the sort clauses of the level's calls whose result depends on the order of their input.
func (l referenceLevel) listOrderedInputs() (ofAggregates, ofWindows []*[]*pg.Node) {
	containsCall(func(call *pg.FuncCall) bool {
		switch name := getBuiltinName(call.Funcname); {
		case call.Over == nil && !call.AggDistinct && orderedAggregatePattern.MatchString(name):
			ofAggregates = append(ofAggregates, &call.AggOrder)
		case call.Over != nil && call.Over.Name+call.Over.Refname == "" && orderedWindowPattern.MatchString(name):
			ofWindows = append(ofWindows, &call.Over.OrderClause)
		}
		return false
	}, l.statement.TargetList...)
	return ofAggregates, ofWindows
}

func (l referenceLevel) hasDistinctOn() bool {
	return len(l.statement.DistinctClause) > 0 && l.statement.DistinctClause[0].GetNode() != nil
}

func (l referenceLevel) dependsOnOrder() bool {
	ofAggregates, ofWindows := l.listOrderedInputs()
	return l.selectsByOrder() || len(ofAggregates)+len(ofWindows) > 0
}

// selectsByOrder reports whether the result depends on the level's own ORDER BY.
func (l referenceLevel) selectsByOrder() bool {
	return l.statement.LimitCount != nil || l.statement.LimitOffset != nil || l.hasDistinctOn() || l.isArray
}

// hasOrderDependentView reports whether orderReferenceRows must change a view, and the statement keeps its meaning with the views' queries.
func (a *analyzer) hasOrderDependentView() bool {
	return a.canExpandViews() &&
		slices.ContainsFunc(a.referenceLevels, func(level referenceLevel) bool { return level.isInView && level.dependsOnOrder() })
}

// formatReportCondition returns visibility.ReportCondition. A view that keeps its name gets no sort keys. So if it has a LIMIT and
// no sharded table, the condition also reports its rows, which the router compares, unless omitsViews is true.
func (a *analyzer) formatReportCondition(omitsViews bool) string {
	var digests []string
	for _, view := range a.expandedViews {
		if omitsViews || a.findDigestedQuery(view) == nil {
			continue
		}
		var names []string
		for _, column := range view.columns {
			if len(column.readers) > 0 { // Any other can need a further privilege.
				names = append(names, "pgrekey_view."+sqltext.QuoteIdentifier(column.name))
			}
		}
		if names != nil {
			digests = append(digests, fmt.Sprintf(
				`(SELECT pg_catalog.sum(pg_catalog.hashtextextended(ROW(%s)::pg_catalog.text COLLATE pg_catalog."C", 0)) FROM %s AS pgrekey_view)`,
				strings.Join(names, ", "), sqltext.Identifier{view.output.view.Schema, view.output.view.Name}.Sanitize()))
		}
	}
	if digests == nil {
		return visibility.ReportCondition
	}
	return fmt.Sprintf(visibility.ViewReportFormat, "ARRAY["+strings.Join(digests, ", ")+"]::pg_catalog.text")
}

// findDigestedQuery returns the query of view if formatReportCondition reports its rows, or nil.
func (a *analyzer) findDigestedQuery(view expandedView) *pg.SelectStmt {
	query := view.item.GetRangeSubselect().GetSubquery().GetSelectStmt()
	if view.isNested || len(view.relations) > 0 || query.GetLimitCount() == nil || a.isVolatile(view.item) ||
		!slices.ContainsFunc(a.referenceLevels, func(level referenceLevel) bool { return level.statement == query }) {
		return nil
	}
	return query
}

// orderReferenceRows sorts every referenceLevel if one depends on the order, because a level also has the order of its only FROM item.
func (a *analyzer) orderReferenceRows() {
	if !slices.ContainsFunc(a.referenceLevels, referenceLevel.dependsOnOrder) {
		return
	}
	for _, level := range a.referenceLevels {
		statement, keys := level.statement, a.listRowKeys(level)
		ofAggregates, ofWindows := level.listOrderedInputs()
		appendSortKeys(keys, ofAggregates...)
		isAggregate := func(node *pg.Node) bool { return node.GetFuncCall().GetOver() == nil && a.schema.isAggregate(node) }
		if statement.GroupClause != nil || statement.HavingClause != nil || containsNode(isAggregate, statement.TargetList...) {
			isList := func(key *pg.Node) bool { return key.GetGroupingSet() != nil || key.GetRowExpr() != nil }
			keys, ofWindows = slices.DeleteFunc(slices.Clone(statement.GroupClause), isList), nil
		}
		appendSortKeys(keys, ofWindows...)
		if len(statement.DistinctClause) > 0 && !level.hasDistinctOn() || statement.Larg != nil && !statement.All && level.dependsOnOrder() {
			keys = nil
			for index := range level.output.columns {
				keys = append(keys, pg.MakeAConstIntNode(int64(index+1), 0))
			}
		}
		if level.hasDistinctOn() && keys != nil { // Its expressions must precede every other sort key.
			keys = slices.Concat(statement.DistinctClause, keys)
		}
		appendSortKeys(keys, &statement.SortClause)
	}
}

// listRowKeys returns expressions that identify a row of the level's FROM clause, or nil if the statement can rely on the present order.
func (a *analyzer) listRowKeys(level referenceLevel) (keys []*pg.Node) {
	isFunction := func(node *pg.Node) bool { return node.GetRangeFunction() != nil || node.GetJsonTable() != nil }
	if level.scope == nil || len(level.scope.sources) == 1 && len(level.scope.relations) == 0 ||
		containsNode(isFunction, level.statement.FromClause...) {
		return nil
	}
	var expressions []string
	keyCount := 0
	for _, read := range level.scope.relations {
		isRestricted := func(name string) bool { return a.schema.isRestrictedColumn(read.table, name) }
		if columns := level.scope.listPrimaryKey(read); columns != nil && !slices.ContainsFunc(read.table.PrimaryKey, isRestricted) &&
			!slices.ContainsFunc(level.scope.sources, isRestrictedView) {
			expressions, keyCount = append(expressions, columns...), keyCount+1
		}
	}
	for _, item := range level.scope.sources {
		if item.name != "" && keyCount < max(len(level.scope.sources), len(level.scope.relations)) {
			expressions = append(expressions, "ROW("+a.formatReadableColumns(level, item)+`)::pg_catalog.text COLLATE pg_catalog."C"`)
		}
	}
	for _, sql := range expressions {
		keys = append(keys, a.parseExpression(sql))
	}
	return keys
}

// formatReadableColumns returns the columns of item that need no privilege beyond those of the level: all but the restricted ones
// that it does not read. Rows that are equal in these give the same result.
func (a *analyzer) formatReadableColumns(level referenceLevel, item *source) string {
	isRead := map[string]bool{}
	walkNodes(func(node *pg.Node) bool {
		if fields := node.GetColumnRef().GetFields(); len(fields) == 1 || len(fields) > 1 && getString(fields[len(fields)-2]) == item.name {
			isRead[getString(fields[len(fields)-1])] = true
		}
		return node.GetSelectStmt() == nil
	}, level.statement.TargetList...)
	_, matchCount := item.findColumn(item.name)
	readsAll := isRead[allColumns] || isRead[item.name] && matchCount == 0
	var names []string
	hasOmission := false
	for _, column := range item.columns {
		isRestricted := isRestrictedView(item) ||
			column.term != nil && a.schema.isRestrictedColumn(column.term.relation.table, column.term.column.Name)
		if isRestricted && !readsAll && !isRead[column.name] {
			hasOmission = true
		} else if _, matchCount := item.findColumn(column.name); matchCount == 1 && column.name != "" {
			names = append(names, sqltext.Identifier{item.name, column.name}.Sanitize())
		}
	}
	if !hasOmission {
		return sqltext.QuoteIdentifier(item.name) + ".*"
	}
	return strings.Join(names, ", ")
}

func isRestrictedView(item *source) bool {
	return item.view != nil && len(item.view.UnreadableColumns) > 0
}

func appendSortKeys(keys []*pg.Node, clauses ...*[]*pg.Node) {
	for _, clause := range clauses {
		for _, key := range keys {
			*clause = append(*clause, pg.MakeSortByNode(key, pg.SortByDir_SORTBY_DEFAULT, pg.SortByNulls_SORTBY_NULLS_DEFAULT, 0))
		}
	}
}
