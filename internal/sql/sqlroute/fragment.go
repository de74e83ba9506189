package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// The statements of a Gather are planned from their text like any other. These aliases of subqueries tell the analyzer their role.
const (
	// rowsAlias is a fragment that each shard computes from its own rows, and groupsAlias one whose groups must not span shards.
	rowsAlias   = "pgrekey_rows"
	groupsAlias = "pgrekey_groups"
	// referenceAlias is a fragment without sharded tables, which only the first shard returns.
	referenceAlias = "pgrekey_reference"
	// resultAlias has no role: the subquery has its usual meaning.
	resultAlias = "pgrekey_result"
	// typesAlias is a fragment that is joined ON false. It never runs, but gives the gathered values their types and collations.
	typesAlias = "pgrekey_types"
)

// The functions of schema pgrekey that those statements call.
const (
	encodeValueName = "encode_value"
	decodeValueName = "decode_value"
	anyValueName    = "any_gathered_value"
	sumPartialsName = "sum_partials"
)

var gatherFunctionNames = []string{encodeValueName, decodeValueName, anyValueName, sumPartialsName}

// gatherRoles is what the analyzer has found of those aliases and functions.
type gatherRoles struct {
	fragmentParts      []queryPart
	referenceFragments []*pg.SelectStmt
	// isGatherStep is true if the statement has one of the aliases, without which it may not call the functions.
	isGatherStep, callsGatherFunction bool
	// isEvaluationQuery is true if the statement calls one of evaluationFunctionNames.
	isEvaluationQuery bool
}

// isTypeSource reports whether node is a subquery with typesAlias.
func isTypeSource(node *pg.Node) bool {
	return node.GetRangeSubselect().GetAlias().GetAliasname() == typesAlias
}

// addSubquery records the role of item. level is its analysis, and relations are its sharded tables.
func (r *gatherRoles) addSubquery(item *pg.RangeSubselect, level queryLevel, relations []*relation) {
	if level.scope == nil {
		return
	}
	switch query := item.Subquery.GetSelectStmt(); item.Alias.GetAliasname() {
	case rowsAlias:
		r.fragmentParts = append(r.fragmentParts, newQueryPart(relations, level.scope.drivers))
	case groupsAlias:
		r.fragmentParts = append(r.fragmentParts, newQueryPart(relations, level.listGroupDrivers(query)))
	case referenceAlias:
		r.referenceFragments = append(r.referenceFragments, query)
	case resultAlias:
	default:
		return
	}
	r.isGatherStep = true
}

func (a *analyzer) omitReferenceRows() {
	for _, query := range a.referenceFragments {
		addConjunct(&query.WhereClause, a.parseExpression("false"))
	}
}

// fragment is a query whose rows are gathered. The final statement reads them from the common table called name.
type fragment struct {
	name, alias string
	query       *pg.SelectStmt
	// columns has one element for each target of query.
	columns []fragmentColumn
	// hasTargetKeys is true if the columns are the primary keys of the rows that a write can change.
	hasTargetKeys bool
	// isOmitted is true if the read skips the fragment, and the final statement must fail when it scans it.
	isOmitted bool
}

type fragmentColumn struct {
	// identity is a result of nameTrace.computeIdentity, or empty.
	identity string
	// term is nil unless the column is a table's column, unchanged.
	term *term
}

// addFragment adds a fragment with a deep copy of query.
func (g *gatherPlanner) addFragment(query *pg.SelectStmt, alias string) *fragment {
	added := &fragment{name: fmt.Sprint("pgrekey_gathered_", len(g.fragments)), alias: alias, query: proto.CloneOf(query)}
	if g.sharedWith != nil {
		added.alias = resultAlias
	}
	g.fragments = append(g.fragments, added)
	return added
}

func formatColumnName(index int) string { return fmt.Sprint("pgrekey_", index+1) }

func listColumnNames(count int) (names []string) {
	for index := range count {
		names = append(names, formatColumnName(index))
	}
	return names
}

func (f *fragment) appendColumn(expression *pg.Node, column fragmentColumn) {
	target := pg.MakeResTargetNodeWithNameAndVal(formatColumnName(len(f.columns)), proto.CloneOf(expression), 0)
	f.query.TargetList, f.columns = append(f.query.TargetList, target), append(f.columns, column)
}

// addColumn returns the index of the column that equals expression, which it appends if necessary.
func (f *fragment) addColumn(trace *nameTrace, expression *pg.Node) int {
	identity := trace.computeIdentity(expression)
	if index := slices.IndexFunc(f.columns, func(column fragmentColumn) bool { return column.identity == identity }); index >= 0 {
		return index
	}
	f.appendColumn(expression, fragmentColumn{identity, trace.columns[expression].term})
	return len(f.columns) - 1
}

// addGroupKey groups the fragment by expression, and returns the final statement's reference to it.
func (f *fragment) addGroupKey(trace *nameTrace, expression *pg.Node) *pg.Node {
	index := f.addColumn(trace, expression)
	f.query.GroupClause = append(f.query.GroupClause, pg.MakeAConstIntNode(int64(index+1), 0))
	return f.makeReference(index)
}

func (f *fragment) makeReference(index int) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(f.name), pg.MakeStrNode(formatColumnName(index))}, 0)
}

// makeItem returns the FROM item of the final statement. alias may be nil.
func (f *fragment) makeItem(alias *pg.Alias) *pg.Node {
	item := pg.MakeSimpleRangeVarNode(f.name, 0)
	item.GetRangeVar().Alias = alias
	return item
}

func makeGatherCall(name string, argument *pg.Node) *pg.Node {
	call := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("pgrekey"), pg.MakeStrNode(name)}, []*pg.Node{argument}, 0)
	call.GetFuncCall().Funcformat = pg.CoercionForm_COERCE_EXPLICIT_CALL
	return call
}

// formatPlan requires that every fragment of final has been replaced.
func (g *gatherPlanner) formatPlan(final *pg.Node, key gatherKey) (*gatherPlan, *Error) {
	plan := &gatherPlan{key: key, firstColumns: []int{0}, outputCount: -1}
	if !g.top.output.isIncomplete {
		plan.outputCount = len(g.top.output.columns)
	}
	g.checkFinalCalls(final)
	g.restoreRowTypes(final)
	var tables []string
	for index, gathered := range g.fragments {
		if gathered.isOmitted = key.omitted.contains(index); gathered.columns == nil { // An array for each column could not hold the number of rows.
			gathered.appendColumn(g.parseExpression("true"), fragmentColumn{})
		}
		tables = append(tables, g.formatCommonTable(gathered, key.firstParameter+plan.firstColumns[index]))
		plan.firstColumns = append(plan.firstColumns, plan.firstColumns[index]+len(gathered.columns))
	}
	plan.finalSQL, plan.completeReadSQL = prependCommonTables(g.formatTree(final), strings.Join(tables, ", ")), g.formatRead()
	if g.targetLock != nil {
		plan.lockSQL = prependCommonTables(g.formatTree(wrapSelect(g.targetLock)), strings.Join(tables, ", "))
		plan.recentLockSQL = prependCommonTables(g.formatRecentLock(), strings.Join(tables, ", "))
	}
	for index, join := range g.listSemiJoins() {
		g.addSemiJoin(join, key.firstParameter+index)
		plan.semiJoins = append(plan.semiJoins, plan.firstColumns[slices.Index(g.fragments, join.source)]+join.sourceColumn)
	}
	if plan.semiJoins != nil {
		plan.readSQL = g.formatRead()
	}
	return plan, g.err
}

// checkFinalCalls refuses a function that would read a reference table in a later snapshot than that of the gathered rows.
func (g *gatherPlanner) checkFinalCalls(final *pg.Node) {
	walkNodes(func(node *pg.Node) bool {
		if call := node.GetFuncCall(); call != nil {
			if function := g.schema.findUserFunction(call); function != nil && function.readsReferenceTable {
				g.recordRefusal(refuseFanOut("this use of function " + function.name + ", which reads a reference table,"))
			}
		}
		return true
	}, final)
}

// formatTree is formatStatement that records its error.
func (a *analyzer) formatTree(statement *pg.Node) string {
	sql, err := formatStatement(statement)
	a.recordRefusal(err)
	return sql
}

// prependCommonTables returns sql, which the deparser has formatted, with tables before its own common tables.
func prependCommonTables(sql, tables string) string {
	for _, keywords := range []string{"WITH RECURSIVE ", "WITH "} {
		if rest, hasWith := strings.CutPrefix(sql, keywords); hasWith {
			return keywords + tables + ", " + rest
		}
	}
	return "WITH " + tables + " " + sql
}

// formatSharedWith returns the text that precedes a query of the fragments.
func (g *gatherPlanner) formatSharedWith() string {
	if g.sharedWith == nil {
		return ""
	}
	return strings.TrimSuffix(g.formatTree(makeSelectNode(&pg.SelectStmt{WithClause: g.sharedWith})), "SELECT")
}

// formatCommonTable returns the definition of gathered in the final statement. Its columns are arrays from $firstParameter.
func (g *gatherPlanner) formatCommonTable(gathered *fragment, firstParameter int) string {
	var values, arrays []string
	names := listColumnNames(len(gathered.columns))
	for index, name := range names {
		values = append(values, fmt.Sprintf("pgrekey.%s(%s.%s, pgrekey_texts.%[3]s) AS %[3]s", decodeValueName, typesAlias, name))
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", firstParameter+index))
	}
	condition := ""
	if gathered.isOmitted {
		condition = " WHERE pgrekey_texts." + names[0] + "::integer IS NULL"
	}
	return fmt.Sprintf("%s AS MATERIALIZED (SELECT %s FROM ROWS FROM (%s) AS pgrekey_texts (%s) LEFT JOIN (%s) AS %s (%[4]s) ON false%[7]s)",
		gathered.name, strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(names, ", "),
		g.formatSharedWith()+g.formatTree(wrapSelect(gathered.query)), typesAlias, condition)
}

// formatRead returns the query whose rows have the index of a fragment, and then the text of its columns.
func (g *gatherPlanner) formatRead() string {
	width := 0
	for _, gathered := range g.fragments {
		width = max(width, len(gathered.columns))
	}
	var queries []string
	for fragmentIndex, gathered := range g.fragments {
		values, names := slices.Repeat([]string{"NULL::pg_catalog.text"}, width), listColumnNames(len(gathered.columns))
		for index, name := range names {
			values[index] = fmt.Sprintf(`pgrekey.%s(%s) COLLATE pg_catalog."C"`, encodeValueName, name)
		}
		queries = append(queries, fmt.Sprintf("SELECT %d, %s FROM (%s) AS %s (%s)",
			fragmentIndex, strings.Join(values, ", "), g.formatTree(wrapSelect(gathered.query)), gathered.alias, strings.Join(names, ", ")))
		if gathered.isOmitted {
			queries[fragmentIndex] += " WHERE false"
		}
	}
	return g.formatSharedWith() + strings.Join(queries, " UNION ALL ")
}
