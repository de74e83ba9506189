package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// gatherPlanner replaces the fragments of one syntax tree, which then is the final statement.
type gatherPlanner struct {
	*analyzer

	top       queryLevel
	proof     colocationProof
	fragments []*fragment
	// rowTypeNames has the SQL name of each table and view that a fragment has replaced.
	rowTypeNames map[*source]string
	// sharedWith is nil unless the statement is a write. Its fragments can then be any query, and can read these common tables.
	sharedWith *pg.WithClause
	// needsViewExpansion is true if the shards cannot compute a view independently.
	needsViewExpansion bool
	// volatileViews has the FROM items that name a view with a volatile function.
	volatileViews []*pg.Node
	// rowVersions has the call of formatRowVersion for each table that has one.
	rowVersions map[*source]*pg.Node
	// targetLock is nil unless the statement is a write.
	targetLock *pg.SelectStmt
}

// newGatherPlanner analyzes statement. Its views keep their names, and so their owners' privileges, unless expandsViews is true.
func (p *Plan) newGatherPlanner(statement *pg.Node, layouts []*shardmap.Layout, expandsViews bool) *gatherPlanner {
	normalizeMessage(statement.ProtoReflect())
	a, top := runTracingAnalyzer(statement, p.schema, p.query.searchPath, newNameTrace())
	g := &gatherPlanner{analyzer: a, top: top, rowTypeNames: map[*source]string{}, rowVersions: map[*source]*pg.Node{}}
	for _, view := range a.expandedViews {
		if a.isVolatile(view.item) {
			g.volatileViews = append(g.volatileViews, view.item)
		}
	}
	a.finishViews(expandsViews)
	g.detachRowVersions(statement)
	facts := &query{locators: p.schema.locators}
	facts.addReferences(a.relations, false)
	facts.addImplications(a.relations)
	g.proof = newColocationProof(facts, layouts, inputs{})
	return g
}

func (p *Plan) planGather(layouts []*shardmap.Layout, key gatherKey) (*gatherPlan, *Error) {
	release, err := p.planner.reserveTrees(p.query.sql, mergeBytesPerToken)
	if err != nil {
		return nil, err
	}
	defer release()
	for expandsViews := false; ; expandsViews = true {
		statement, err := parseStatement(p.query.sql)
		if err != nil {
			return nil, err
		}
		if err := p.newGatherPlanner(statement, layouts, expandsViews).prepareStatement(statement); err != nil {
			return nil, err
		}
		g := p.newGatherPlanner(statement, layouts, false)
		if p.Kind == KindWrite {
			g.divideWrite(statement)
		} else {
			g.divideQueries(statement)
		}
		if expandsViews || !g.needsViewExpansion {
			return g.formatPlan(statement, key)
		}
	}
}

// prepareStatement rewrites statement to an equivalent one whose parts can be replaced independently.
func (g *gatherPlanner) prepareStatement(statement *pg.Node) *Error {
	if g.singleShardFeature != "" {
		g.recordRefusal(refuseFanOut(g.singleShardFeature))
	}
	for node, column := range g.trace.columns {
		if isSystemColumn(column.name) {
			g.recordRefusal(refuseFanOut("system column " + column.name))
		}
		if reference := node.GetColumnRef(); len(reference.GetFields()) > 2 && column.term != nil {
			reference.Fields = reference.Fields[len(reference.Fields)-2:]
		}
	}
	for query, level := range g.trace.levels {
		query.TargetList = level.scope.listNamedTargets(query.TargetList)
	}
	walkNodes(limitExistsQuery, statement)
	if statement.GetSelectStmt() == nil {
		g.prepareWrite(statement)
	}
	return g.err
}

// limitExistsQuery is a visitor that makes the query of EXISTS return at most one row.
func limitExistsQuery(node *pg.Node) bool {
	if link := node.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
		if query := link.Subselect.GetSelectStmt(); query.LimitCount == nil {
			query.LimitCount, query.LimitOption = pg.MakeAConstIntNode(1, 0), pg.LimitOption_LIMIT_OPTION_COUNT
		}
	}
	return true
}

// listNamedTargets returns targets with each * expanded and each name explicit, as far as they are known.
func (s *scope) listNamedTargets(targets []*pg.Node) (named []*pg.Node) {
	for _, target := range targets {
		output := s.listOutput(s.qualifyStar(target))
		if output.isIncomplete || slices.ContainsFunc(output.columns, func(column sourceColumn) bool { return column.expression == nil }) {
			named = append(named, target)
			continue
		}
		for _, column := range output.columns {
			named = append(named, pg.MakeResTargetNodeWithNameAndVal(column.name, column.expression, 0))
		}
	}
	return named
}

// qualifyStar returns a.*, b.* for the target *, unless a join merges columns. It returns any other target unchanged.
func (s *scope) qualifyStar(target *pg.Node) []*pg.Node {
	var qualified []*pg.Node
	value, columnCount := target.GetResTarget().Val, 0
	for _, item := range s.sources {
		if item.name == "" || s.findSource(item.name) != item {
			return []*pg.Node{target}
		}
		star := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(item.name), pg.MakeAStarNode()}, 0)
		qualified, columnCount = append(qualified, pg.MakeResTargetNodeWithVal(star, 0)), columnCount+len(item.columns)
	}
	if !isStar(value) || len(value.GetColumnRef().GetFields()) != 1 ||
		s.unqualified.isIncomplete || columnCount != len(s.unqualified.columns) {
		return []*pg.Node{target}
	}
	return qualified
}

// divideQueries replaces the fragments of each SELECT in nodes.
func (g *gatherPlanner) divideQueries(nodes ...*pg.Node) {
	ignoresDuplicates := map[*pg.Node]bool{}
	walkNodes(func(node *pg.Node) bool {
		if link := node.GetSubLink(); link != nil {
			ignoresDuplicates[link.Subselect] = g.ignoresDuplicates(link)
		}
		if query, firstIndex := node.GetSelectStmt(), len(g.fragments); query != nil {
			g.divideQuery(query)
			for index := firstIndex; ignoresDuplicates[node] && index < len(g.fragments); index++ {
				g.fragments[index].removeDuplicates()
			}
		}
		return true
	}, nodes...)
}

// ignoresDuplicates reports whether link is an EXISTS or IN whose value does not depend on how often a table has a row.
func (g *gatherPlanner) ignoresDuplicates(link *pg.SubLink) bool {
	query := link.Subselect.GetSelectStmt()
	isSemiJoin := link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK ||
		link.SubLinkType == pg.SubLinkType_ANY_SUBLINK && query.LimitCount == nil
	return isSemiJoin && query.Larg == nil && query.LimitOffset == nil && !g.isAggregated(query) && !hasWindowFunction(query) &&
		!g.isVolatile(link.Subselect)
}

// removeDuplicates adds DISTINCT if equal values of each column are identical, which those of numeric and char are not.
func (f *fragment) removeDuplicates() {
	hasEqualVariants := func(column fragmentColumn) bool {
		return !column.term.isKeyCandidate() ||
			column.term.column.KeyType == keyspace.TypeNumeric || column.term.column.KeyType == keyspace.TypeCharacter
	}
	if f.query.LimitCount == nil && f.query.DistinctClause == nil && !slices.ContainsFunc(f.columns, hasEqualVariants) {
		f.query.DistinctClause = []*pg.Node{{}}
	}
}

// divideQuery makes the largest possible fragments of one query level. The subqueries that remain are not divided yet.
func (g *gatherPlanner) divideQuery(query *pg.SelectStmt) {
	level, isPlain := g.trace.levels[query]
	switch isRead := g.sharedWith == nil; {
	case query.Larg != nil:
		g.divideQuery(query.Larg)
		g.divideQuery(query.Rarg)
	case !isPlain, isRead && g.hasKnownNames(query, level) && !hasDefaultCollateClause(query) &&
		(g.pushQuery(query, level) || g.pushPartialAggregates(query, level)):
	default:
		g.aggregateDependentColumns(query, level)
		for _, item := range query.FromClause {
			g.pushTables(item, listConjuncts(query.WhereClause), nil)
		}
	}
}

// hasDefaultCollateClause reports whether a result of query has COLLATE "default". The collation of a gathered value is implicit,
// so any other would silently take precedence over that one.
func hasDefaultCollateClause(query *pg.SelectStmt) bool {
	isDefault := func(node *pg.Node) bool { return getBuiltinName(node.GetCollateClause().GetCollname()) == "default" }
	return containsNode(isDefault, listResults(query)...)
}

// hasKnownNames reports whether the router knows the name of each output column that can be referred to, and so can keep it.
func (g *gatherPlanner) hasKnownNames(query *pg.SelectStmt, level queryLevel) bool {
	isUnresolved := func(key *pg.Node) bool { return level.resolveSortItem(key) == nil }
	return (level.output == g.top.output || !level.output.canHaveOtherNames()) && !slices.ContainsFunc(listOrderingKeys(query), isUnresolved)
}

// isSelfContained reports whether nodes, which include their FROM items, have the same value in another statement.
func (g *gatherPlanner) isSelfContained(nodes ...*pg.Node) bool {
	return !g.isVolatile(nodes...) && g.trace.isUncorrelated(nodes...)
}

// isVolatile also inspects the subqueries of nodes.
func (a *analyzer) isVolatile(nodes ...*pg.Node) (isFound bool) {
	walkNodes(func(node *pg.Node) bool {
		isFound = isFound || a.schema.isVolatileCall(node.GetFuncCall())
		return !isFound
	}, nodes...)
	return isFound
}

// isComputedByShards reports whether each shard can compute nodes for its own rows of one of drivers.
func (g *gatherPlanner) isComputedByShards(drivers []driver, nodes ...*pg.Node) bool {
	var relations []*relation
	readsCommonTable := false
	walkNodes(func(node *pg.Node) bool {
		if item := g.trace.items[node]; node.GetRangeVar() != nil {
			relations, readsCommonTable = append(relations, item.shardedRelations...), readsCommonTable || item.isCommonTable
		}
		return true
	}, nodes...)
	part := newQueryPart(relations, drivers)
	isColocated := func(candidate driver) bool { return g.proof.checkDriver(&part, candidate) == nil }
	return !readsCommonTable && g.isSelfContained(nodes...) && (relations == nil || slices.ContainsFunc(drivers, isColocated))
}

// copyLevel returns a shallow copy of query without its WITH clause.
func copyLevel(query *pg.SelectStmt) *pg.SelectStmt {
	return &pg.SelectStmt{
		DistinctClause: query.DistinctClause, TargetList: query.TargetList, FromClause: query.FromClause, WhereClause: query.WhereClause,
		GroupClause: query.GroupClause, HavingClause: query.HavingClause, SortClause: query.SortClause,
		LimitCount: query.LimitCount, LimitOffset: query.LimitOffset, LimitOption: query.LimitOption, Op: query.Op,
	}
}

func wrapSelect(query *pg.SelectStmt) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

// pushQuery makes all of query a fragment, if each of its rows comes from one shard. Its DISTINCT, ORDER BY and LIMIT apply twice.
func (g *gatherPlanner) pushQuery(query *pg.SelectStmt, level queryLevel) bool {
	drivers, alias := level.scope.drivers, rowsAlias
	if g.isAggregated(query) {
		drivers, alias = level.listGroupDrivers(query), groupsAlias
	}
	hasStar := slices.ContainsFunc(query.TargetList, func(target *pg.Node) bool { return isStar(target.GetResTarget().Val) })
	if drivers == nil || hasStar || hasWindowFunction(query) || g.schema.containsClass(listResults(query), classSet) ||
		!g.isComputedByShards(drivers, wrapSelect(copyLevel(query))) {
		return false
	}
	pushed := g.addFragment(copyLevel(query), alias)
	for _, column := range level.output.columns {
		pushed.columns = append(pushed.columns, fragmentColumn{g.trace.computeIdentity(column.expression), column.term})
	}
	for _, key := range listOrderingKeys(query) {
		if index := pushed.addColumn(g.trace, level.resolveSortItem(key)); index < len(query.TargetList) {
			key.Node = pg.MakeAConstIntNode(int64(index+1), 0).Node
		} else {
			key.Node = pushed.makeReference(index).Node
		}
	}
	for index, node := range query.TargetList {
		if target := node.GetResTarget(); target.Val.GetAConst() == nil { // A set operation can give a constant another type.
			target.Val = pushed.makeReference(index)
		}
	}
	g.removeOffset(pushed.query, true)
	query.FromClause, query.WhereClause, query.GroupClause, query.HavingClause = []*pg.Node{pushed.makeItem(nil)}, nil, nil, nil
	return true
}

// listOrderingKeys returns the items of ORDER BY and DISTINCT ON.
func listOrderingKeys(query *pg.SelectStmt) (keys []*pg.Node) {
	for _, item := range slices.Concat(query.SortClause, query.DistinctClause) {
		if item.GetNode() != nil {
			keys = append(keys, cmp.Or(item.GetSortBy().GetNode(), item))
		}
	}
	return keys
}
