package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// rowwiseChecker proves that the result or effect of one statement of a trigger is the sum of those for
// each shard's part of the transition tables. It accepts only the forms for which that is known to hold.
type rowwiseChecker struct {
	schema *schema
	// tableNames has the transition tables, and the WITH queries that derive from them.
	tableNames []string
	primaryKey []string
	// groupings has the columns of each GROUP BY, DISTINCT or join of different rows, which must include the shard key.
	groupings [][]string
	// joinsByPrimaryKey is true if a join pairs the versions of each row, provided that no row changes its primary key.
	joinsByPrimaryKey bool
	// hasUpdate is true if there is an UPDATE, and hasCumulativeUpdate if a value of its SET list reads a column that the list assigns.
	hasUpdate, hasCumulativeUpdate bool
	// hasConstantGenerator is true if a subquery or a function in FROM calls a generator, and does not run for each changed row.
	hasConstantGenerator bool
	// aliases is the result of listColumnAliases for the current statement.
	aliases []string
}

func (c *rowwiseChecker) isTransitionTable(node *pg.Node) bool {
	return slices.Contains(c.tableNames, node.GetRangeVar().GetRelname())
}

func (c *rowwiseChecker) usesTransitionTable(nodes ...*pg.Node) bool {
	return len(c.listReferences(nodes...)) > 0
}

// listReferences returns the name of each reference to a transition table in nodes and their subqueries.
func (c *rowwiseChecker) listReferences(nodes ...*pg.Node) (names []string) {
	walkNodes(func(node *pg.Node) bool {
		if c.isTransitionTable(node) {
			names = append(names, node.GetRangeVar().Relname)
		}
		return true
	}, nodes...)
	return names
}

// checkStatement accepts IN and EXISTS in the WHERE clause of a SELECT only with ignoresDuplicates.
func (c *rowwiseChecker) checkStatement(statement *pg.Node, ignoresDuplicates bool) bool {
	switch typed := statement.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return c.checkSelect(typed.SelectStmt, ignoresDuplicates)
	case *pg.Node_InsertStmt:
		insert := typed.InsertStmt
		return c.checkWith(insert.WithClause) && c.checkStatement(insert.SelectStmt, false) &&
			!c.usesTransitionTable(insert.OnConflictClause.GetTargetList()...)
	case *pg.Node_UpdateStmt:
		update := typed.UpdateStmt
		c.hasUpdate, c.hasCumulativeUpdate = true, c.hasCumulativeUpdate || isCumulativeUpdate(update)
		return c.checkWith(update.WithClause) && c.checkSource(update.FromClause, update.WhereClause, true) &&
			!c.usesTransitionTable(update.TargetList...)
	case *pg.Node_DeleteStmt:
		return c.checkWith(typed.DeleteStmt.WithClause) && c.checkSource(typed.DeleteStmt.UsingClause, typed.DeleteStmt.WhereClause, true)
	}
	return false
}

func isCumulativeUpdate(update *pg.UpdateStmt) (isFound bool) {
	targetName := cmp.Or(update.Relation.Alias.GetAliasname(), update.Relation.Relname)
	walkNodes(func(node *pg.Node) bool {
		fields := node.GetColumnRef().GetFields()
		if len(fields) == 1 || len(fields) > 1 && getString(fields[len(fields)-2]) == targetName {
			isFound = isFound || slices.ContainsFunc(update.TargetList, func(assignment *pg.Node) bool {
				return assignment.GetResTarget().Name == getString(fields[len(fields)-1])
			})
		}
		return true
	}, update.TargetList...)
	return isFound
}

// findConstantGenerator sets hasConstantGenerator for a statement that uses a transition table. It follows checkStatement.
func (c *rowwiseChecker) findConstantGenerator(statement *pg.Node) {
	walkNodes(func(node *pg.Node) bool {
		if (node.GetSelectStmt() == nil && node.GetRangeFunction() == nil) || c.usesTransitionTable(node) {
			return true
		}
		var hasGenerator, hasColumn bool
		walkNodes(func(inner *pg.Node) bool {
			hasGenerator = hasGenerator || inner.GetFuncCall() != nil && c.schema.isGeneratorCall(inner.GetFuncCall())
			hasColumn = hasColumn || inner.GetColumnRef() != nil
			return true
		}, node)
		// Without tables of its own, a node with a column is correlated.
		c.hasConstantGenerator = c.hasConstantGenerator || hasGenerator && (!hasColumn || len(node.GetSelectStmt().GetFromClause()) > 0)
		return false
	}, statement)
}

func (c *rowwiseChecker) checkWith(clause *pg.WithClause) bool {
	for _, node := range clause.GetCtes() {
		switch table := node.GetCommonTableExpr(); {
		case table.Ctequery.GetSelectStmt() != nil && !c.usesTransitionTable(table.Ctequery):
		case clause.Recursive || !c.checkStatement(table.Ctequery, false):
			return false
		default:
			c.tableNames = append(slices.Clip(c.tableNames), table.Ctename)
		}
	}
	return true
}

func (c *rowwiseChecker) checkSelect(query *pg.SelectStmt, ignoresDuplicates bool) bool {
	if query.LimitCount != nil || query.LimitOffset != nil || query.IntoClause != nil || !c.checkWith(query.WithClause) {
		return false
	}
	if query.Larg != nil {
		return query.Op == pg.SetOperation_SETOP_UNION && (query.All || ignoresDuplicates) &&
			c.checkSelect(query.Larg, ignoresDuplicates) && c.checkSelect(query.Rarg, ignoresDuplicates)
	}
	outputs := append(slices.Clip(query.TargetList), query.HavingClause)
	if len(query.GroupClause) > 0 || query.HavingClause != nil || c.schema.containsAggregate(outputs...) {
		c.addGrouping(query.GroupClause, query.TargetList)
	}
	switch {
	case len(query.DistinctClause) == 0:
	case query.DistinctClause[0].GetNode() != nil:
		c.addGrouping(query.DistinctClause, query.TargetList)
	case !ignoresDuplicates:
		c.addGrouping(query.TargetList, nil)
	}
	return !c.usesTransitionTable(outputs...) && !containsCall(func(call *pg.FuncCall) bool { return call.Over != nil }, outputs...) &&
		c.checkSource(query.FromClause, query.WhereClause, ignoresDuplicates)
}

// addGrouping records the plain columns among items, in which a number stands for an element of targets.
func (c *rowwiseChecker) addGrouping(items, targets []*pg.Node) {
	var columns []string
	for _, item := range items {
		if ordinal := int(item.GetAConst().GetIval().GetIval()); ordinal > 0 && ordinal <= len(targets) {
			item = targets[ordinal-1]
		}
		if value := getItemValue(item); value.GetColumnRef() != nil && !c.isRenamed(deriveColumnName(value)) {
			columns = append(columns, deriveColumnName(value))
		}
	}
	c.groupings = append(c.groupings, columns)
}

// checkSource requires that each row of a FROM and WHERE clause derives from one changed row.
func (c *rowwiseChecker) checkSource(items []*pg.Node, condition *pg.Node, ignoresDuplicates bool) bool {
	names := c.listReferences(items...)
	if len(names) == 0 {
		return ignoresDuplicates && c.checkExistence(condition)
	}
	if len(names) > 2 || len(names) == 2 && names[0] == names[1] {
		return false
	} else if len(names) == 2 {
		c.addVersionJoin(items, condition)
	}
	return !c.usesTransitionTable(condition) && !slices.ContainsFunc(items, func(item *pg.Node) bool { return !c.checkFromItem(item) })
}

func (c *rowwiseChecker) checkFromItem(item *pg.Node) bool {
	join := item.GetJoinExpr()
	switch {
	case c.isTransitionTable(item), !c.usesTransitionTable(item):
		return true
	case join == nil:
		return c.checkStatement(item.GetRangeSubselect().GetSubquery(), false)
	}
	preservesLeft := join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL
	preservesRight := join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL
	return (!preservesLeft || c.usesTransitionTable(join.Larg)) && (!preservesRight || c.usesTransitionTable(join.Rarg)) &&
		c.checkFromItem(join.Larg) && c.checkFromItem(join.Rarg) && !c.usesTransitionTable(join.Quals)
}

// checkExistence requires that condition is true for all changed rows together exactly if it is true for those of some shard.
func (c *rowwiseChecker) checkExistence(condition *pg.Node) bool {
	if operation := condition.GetBoolExpr(); operation != nil && operation.Boolop != pg.BoolExprType_NOT_EXPR {
		operands := slices.DeleteFunc(slices.Clone(operation.Args), func(node *pg.Node) bool { return !c.usesTransitionTable(node) })
		return len(operands) == 1 && operation.Boolop == pg.BoolExprType_AND_EXPR && c.checkExistence(operands[0])
	}
	link := cmp.Or(condition.GetSubLink(), &pg.SubLink{})
	if link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
		link.Subselect.GetSelectStmt().LimitCount = nil
	} else if link.SubLinkType != pg.SubLinkType_ANY_SUBLINK {
		return false
	}
	return c.checkStatement(link.Subselect, true)
}
