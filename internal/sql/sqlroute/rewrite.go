package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
)

// variant says what is added to a statement. The zero value adds nothing.
type variant struct {
	hasAssertion bool
	// hasPlanCheck applies analyzer.addPlanCheck.
	hasPlanCheck, omitsColumnCheck bool
	// checksRowAge is Target.ChecksRowAge.
	checksRowAge bool
	// hasFilter hides the rows outside the asserted set of ranges of layout filterLayoutID.
	hasFilter      bool
	filterLayoutID int
	// omitsAssignments is Route.OmitsAssignments.
	omitsAssignments bool
	// isMerged makes the statement return the partial result that a Merger needs.
	isMerged bool
	// hasLocalSettings makes the set_config calls local.
	hasLocalSettings bool
	// sharesTime applies analyzer.shareTime, which with hasTimeParameter uses Route.TimeArgument.
	sharesTime, hasTimeParameter bool
	// hintColumns is appliedHint.columns.
	hintColumns string
	// reportsCommits adds visibility.ReportCondition.
	reportsCommits bool
	// omitsReferenceRows empties the fragments with referenceAlias.
	omitsReferenceRows bool
	selection          selectionStep
	// returnsReferenceKeys is the variant of Plan.FormatReferenceKeys.
	returnsReferenceKeys bool
}

type rewrittenText struct {
	variant             variant
	firstFenceParameter int
	sql                 string
}

// maxTextsPerQuery exceeds the number of variants that one move needs.
const maxTextsPerQuery = 16

func (p *Plan) selectVariant(shardMap *shardmap.Map, destination shardmap.Destination, route *Route) variant {
	// fencesql.WriteAssertion locks one range or the whole shard, but not a set of ranges.
	isSet := destination.Ranges != nil
	readsRows := p.Kind != KindAnyShard && !p.query.references[0].isInserted
	selected := variant{
		hasAssertion:     !route.isMirrored && (p.Kind == KindRead || p.Kind == KindAnyShard && p.needsOwner() || isSet && readsRows),
		hasFilter:        readsRows && (destination.NeedsFilter || isSet && !route.LocksWholeShard && (p.query.hasLockingClause || p.Kind == KindWrite)),
		isMerged:         route.merge != nil,
		hasLocalSettings: p.ChangesSettings(),
		hintColumns:      p.hint.columns,
		omitsAssignments: route.OmitsAssignments,
		reportsCommits:   route.ReportsCommits,
		hasPlanCheck:     route.hasPlanCheck,
		omitsColumnCheck: route.omitsColumnCheck,
		checksRowAge:     route.checksRowAge,
	}
	selected.omitsReferenceRows = p.query.hasReferenceFragment && destination.Shard != route.destinations[0].Shard
	if selected.hasFilter {
		selected.filterLayoutID = shardMap.Move.Target.ID
	}
	return selected
}

// getText returns the SQL of one variant, for a client that binds valueCount parameters.
func (p *Plan) getText(shardMap *shardmap.Map, selected variant, valueCount int) (string, *Error) {
	if selected == (variant{}) && !p.query.hasSequenceView {
		return cmp.Or(p.hint.sharedSQL, p.SQL), nil
	}
	if p.literals == nil {
		return p.getRewrittenText(shardMap, selected, valueCount+1)
	}
	template, err := p.getRewrittenText(shardMap, selected, len(p.literals)+1)
	return insertLiterals(template, p.literals, valueCount+1), err
}

func (p *Plan) getRewrittenText(shardMap *shardmap.Map, selected variant, firstFenceParameter int) (string, *Error) {
	var texts []rewrittenText
	if cached := p.query.texts.Load(); cached != nil {
		texts = *cached
	}
	for _, text := range texts {
		if text.variant == selected && text.firstFenceParameter == firstFenceParameter {
			return text.sql, nil
		}
	}
	sql, err := p.rewriteStatement(shardMap, selected, firstFenceParameter)
	if err != nil {
		return "", err
	}
	// A concurrent addition can be lost, which only repeats its rewrite.
	updated := slices.Concat([]rewrittenText{{selected, firstFenceParameter, sql}}, texts[:min(len(texts), maxTextsPerQuery-1)])
	p.query.texts.Store(&updated)
	return sql, nil
}

// rewriteStatement parses and analyzes the statement again, to get a tree that it can modify.
func (p *Plan) rewriteStatement(shardMap *shardmap.Map, selected variant, firstFenceParameter int) (string, *Error) {
	release, err := p.planner.reserveTrees(p.query.sql, rewriteBytesPerToken)
	if err != nil {
		return "", err
	}
	defer release()
	statement, err := parseStatement(p.query.sql)
	if err != nil {
		return "", err
	}
	a, top := runAnalyzer(statement, p.schema, p.query.searchPath)
	omissions, isGated := a.listOmissions(statement), p.isGatedByWhere(statement) // Before any condition is added.
	expandsViews := selected.hintColumns != "" && len(a.relations) > 0 || selected.hasAssertion && p.Kind == KindWrite ||
		selected.sharesTime && a.canExpandTimeViews()
	if selected.reportsCommits {
		a.orderReferenceRows()
		expandsViews = expandsViews || a.hasOrderDependentView()
	}
	a.needsEarlyFilter = selected.hasFilter && (a.expandedViews != nil || hasFallibleCondition(statement))
	var viewOutputs map[*relation]*relation
	if selected.hasFilter && !expandsViews {
		viewOutputs = a.listViewOutputs(shardMap.Move.Target)
		expandsViews = viewOutputs == nil
	}
	for index, filtered := range a.relations {
		if selected.hasFilter && viewOutputs[filtered] == nil {
			a.addFilter(filtered, index, shardMap.Move.Target, firstFenceParameter)
		}
	}
	if selected.hintColumns != "" {
		a.addHintConditions(selected.hintColumns, firstFenceParameter+3)
	}
	var snapshotConditions []string
	if selected.hasAssertion && p.Kind == KindWrite {
		snapshotConditions = append(snapshotConditions, fencesql.FormatRangeSetAssertion(firstFenceParameter))
	} else if selected.hasAssertion {
		snapshotConditions = append(snapshotConditions, fencesql.FormatReadAssertion(firstFenceParameter))
	}
	if selected.reportsCommits && isGated { // A query that reads no row need not wait for a commit.
		for _, clause := range listTopWhereClauses(stripExplain(statement).GetSelectStmt()) {
			addConjunct(clause, a.parseExpression(visibility.ReportCondition))
		}
	} else if selected.reportsCommits {
		snapshotConditions = append(snapshotConditions, a.formatReportCondition(expandsViews || p.query.hasReferenceFragment))
	}
	if p.Kind == KindWrite {
		a.addWriteConditions(snapshotConditions)
	}
	if selected.checksRowAge {
		a.addRowAgeCheck(statement)
	}
	if selected.hasPlanCheck {
		a.addPlanCheck(statement, p.SQL, selected.omitsColumnCheck)
	}
	if selected.omitsReferenceRows {
		a.omitReferenceRows()
	}
	a.makeSettingCallsLocal()
	if a.hasSequenceView {
		walkNodes(requalifySequenceColumn, statement)
	}
	var merge *mergePlanner
	isSelection := selected.selection != selectionStep{}
	if selected.isMerged || isSelection { // It must resolve the names that the analysis has seen.
		merge = a.runMergePlanner(statement.GetSelectStmt(), top)
	}
	a.finishViews(expandsViews || isSelection && a.viewHasLockingClause)
	for index, filtered := range a.relations {
		if output := viewOutputs[filtered]; output != nil {
			a.addFilter(output, index, shardMap.Move.Target, firstFenceParameter)
		}
	}
	if isSelection {
		a.rewriteForSelection(statement, top.scope, merge, selected.selection, firstFenceParameter)
	}
	if selected.returnsReferenceKeys {
		a.appendReferenceKeys(statement.GetSelectStmt(), top.scope, firstFenceParameter)
	}
	if selected.isMerged {
		a.rewriteForMerge(statement.GetSelectStmt(), merge)
	}
	if selected.sharesTime {
		a.shareTime(statement, selected.getTimeParameter(firstFenceParameter))
	}
	if selected.omitsAssignments {
		for _, omitted := range omissions {
			a.omitAssignments(omitted.update, omitted.table, omitted.columnNames)
		}
	}
	if p.Kind != KindWrite {
		a.addReadConditions(statement, snapshotConditions)
	}
	if a.err != nil {
		return "", a.err
	}
	return formatStatement(statement)
}

// listTopWhereClauses returns the WHERE clause of statement, or of each arm of a
// set operation. VALUES has none, so it is first wrapped in a SELECT.
func listTopWhereClauses(statement *pg.SelectStmt) []**pg.Node {
	if statement.Larg != nil {
		return append(listTopWhereClauses(statement.Larg), listTopWhereClauses(statement.Rarg)...)
	}
	if len(statement.ValuesLists) > 0 {
		statement.FromClause = []*pg.Node{makeSubquery(&pg.SelectStmt{ValuesLists: statement.ValuesLists}, "pgrekey_values")}
		statement.TargetList = []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)}
		statement.ValuesLists = nil
	}
	return []**pg.Node{&statement.WhereClause}
}

// addFilter hides the follower rows of one relation.
func (a *analyzer) addFilter(filtered *relation, index int, target *shardmap.Layout, firstFenceParameter int) {
	a.checkSelectPolicies(filtered)
	key := target.TableKeys[filtered.table.FormatName()]
	key.Columns = slices.Clone(key.Columns)
	for keyIndex, keyColumn := range key.Columns {
		key.Columns[keyIndex].Name = filtered.findColumnAlias(keyColumn.Name)
	}
	qualifier := a.formatQualifier(filtered)
	condition := fencesql.FormatFollowerFilter(target.ID, key, qualifier, firstFenceParameter+2)
	if a.needsEarlyFilter {
		condition = fencesql.FormatEarlyFilter(target.ID, filtered.table.FormatName(), key, qualifier, firstFenceParameter+2)
	}
	if a.hasLockingClause || filtered.whereClause != nil {
		lockingFilter := fencesql.FormatLockingFilter(target.ID, key, qualifier, firstFenceParameter)
		if a.needsEarlyFilter { // It stays a separate condition, so that only matching rows lock their ranges.
			lockingFilter = condition + " AND " + lockingFilter
		}
		condition = lockingFilter
	}
	a.restrictRelation(filtered, fmt.Sprintf("pgrekey_filter_%d", index), condition)
}

// formatQualifier returns the prefix of a reference to a column of qualified. One FROM list can have equally named tables of two schemas.
func (a *analyzer) formatQualifier(qualified *relation) string {
	for name := range a.schema.relations {
		if qualified.isUnaliased && name.name == qualified.scopeName && name.schema != qualified.table.Schema {
			return qualified.table.FormatName() + "."
		}
	}
	return sqltext.QuoteIdentifier(qualified.scopeName) + "."
}

// findColumnAlias returns the name under which the statement refers to a column of the relation's table.
func (r *relation) findColumnAlias(column string) string {
	position := slices.IndexFunc(r.terms, func(candidate term) bool { return candidate.column.Name == column })
	if 0 <= position && position < len(r.columnAliases) {
		return getString(r.columnAliases[position])
	}
	return column
}

// restrictRelation hides the rows of one relation that fail condition. Inside a join, t
// becomes (t JOIN (SELECT) AS alias ON condition). That applies the condition below
// any outer join and keeps t's name, columns, row type and primary key.
func (a *analyzer) restrictRelation(filtered *relation, alias, condition string) {
	filter := a.parseExpression(condition)
	if clause := cmp.Or(filtered.whereClause, filtered.enclosingWhereClause); clause != nil {
		addConjunct(clause, filter)
		return
	}
	emptyRow := makeSubquery(&pg.SelectStmt{}, alias)
	filtered.fromItem.Node = pg.MakeJoinExprNode(pg.JoinType_JOIN_INNER, &pg.Node{Node: filtered.fromItem.Node}, emptyRow, filter).Node
}

func makeSelectNode(statement *pg.SelectStmt) *pg.Node {
	statement.Op, statement.LimitOption = pg.SetOperation_SETOP_NONE, pg.LimitOption_LIMIT_OPTION_DEFAULT
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: statement}}
}

func makeSubquery(statement *pg.SelectStmt, alias string) *pg.Node {
	subquery := &pg.RangeSubselect{Subquery: makeSelectNode(statement), Alias: &pg.Alias{Aliasname: alias}}
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: subquery}}
}

func addConjunct(clause **pg.Node, conjunct *pg.Node) {
	switch conjunction := (*clause).GetBoolExpr(); {
	case *clause == nil:
		*clause = conjunct
	case conjunction.GetBoolop() == pg.BoolExprType_AND_EXPR:
		conjunction.Args = append(conjunction.Args, conjunct)
	default:
		*clause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{*clause, conjunct}, 0)
	}
}

// parseExpression returns the tree of generated SQL, or records the error and returns nil.
func (a *analyzer) parseExpression(sql string) *pg.Node {
	statement, err := parseStatement("SELECT " + sql)
	if err != nil {
		a.recordRefusal(&Error{Code: codeInternalError, Message: fmt.Sprintf("cannot parse the generated expression %q: %s", sql, err.Message)})
		return nil
	}
	return statement.GetSelectStmt().TargetList[0].GetResTarget().Val
}

// formatExpression returns the SQL of expression in parentheses, or records the error.
func (a *analyzer) formatExpression(expression *pg.Node) string {
	sql, err := formatStatement(makeSelectNode(&pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(expression, 0)}}))
	a.recordRefusal(err)
	return "(" + strings.TrimPrefix(sql, "SELECT ") + ")"
}
