package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file finds the reads of a COPY's table that the uses of a trigger do not show, and those that batches cannot change.

// The patterns match the result of normalizeCode.
var (
	// dynamicReadPattern captures each relation that a statement reads or updates. A computed one is % or ;.
	dynamicReadPattern = regexp.MustCompile(` (?:from|join|update) (?:only )?(?:\S+\.)?(\S+)`)
	// ownNamePattern matches the name of the trigger's table, unless a suffix follows.
	ownNamePattern = regexp.MustCompile(` tg_(table_name|relname|relid)( : : \w+)*( \))? ([^|:)]|\) [^|]|\| \| '\?')`)
)

// statementTextPattern matches a string constant in lower case that starts a statement.
var statementTextPattern = regexp.MustCompile(`['$]\s*(select|insert|update|delete|merge|with|create|alter|notify|set)\s`)

// listDynamicReads returns the root names of the tables that the dynamic SQL of code visibly reads: by their names, or by a computed
// name if that can be an argument of the trigger or its own table. A name or a statement that a query returns can be of its own table.
func (c *CodeEffects) listDynamicReads() (rootNames []string) {
	for _, reached := range c.sources {
		var ownNameVariables, queriedVariables []string
		for _, step := range splitBody(reached.sql) {
			text, targets := normalizeCode("EXECUTE "+step.sql), (&flowStep{bodyStep: step}).listTargets() // The prefix expands string constants.
			command, isExecute := step.extractDynamicCommand()
			isQueried := c.isQueryResult(command) || command.containsAny(queriedVariables...)
			hasOwnName := ownNamePattern.MatchString(text) || step.containsAny(ownNameVariables...)
			if targets == nil && step.containsAny(":", "default") && !step.startsWith("select", "insert", "update", "if", "raise") {
				targets = step.words[:1] // A declaration starts with its variable.
			}
			hasStatementText := slices.ContainsFunc(command.words, statementTextPattern.MatchString)
			switch {
			case isExecute && isQueried && !statementTextPattern.MatchString(strings.ToLower(reached.sql)):
				rootNames = appendDistinct(rootNames, c.resolveDynamicName("%", true)...)
			case isExecute:
			case isQueried && !hasStatementText:
				queriedVariables = append(queriedVariables, slices.DeleteFunc(slices.Clone(targets), func(name string) bool { return name == "new" })...)
				continue
			case !step.containsAny("=") || step.containsAny("select", "insert", "update", "if", "raise"):
				continue
			case hasOwnName && !step.startsWith("new"):
				ownNameVariables = append(ownNameVariables, step.words[0])
			}
			for _, match := range dynamicReadPattern.FindAllStringSubmatch(text, -1) {
				rootNames = appendDistinct(rootNames, c.resolveDynamicName(match[1], hasOwnName || isQueried)...)
			}
		}
	}
	return rootNames
}

// extractDynamicCommand returns the words between EXECUTE and its INTO or USING, or all words if the step has no EXECUTE.
func (s *bodyStep) extractDynamicCommand() (command bodyStep, isExecute bool) {
	start := slices.Index(s.words, "execute") + 1
	command.words = s.words[start:]
	if end := slices.IndexFunc(command.words, func(word string) bool { return word == "into" || word == "using" }); start > 0 && end >= 0 {
		command.words = command.words[:end]
	}
	return command, start > 0
}

// isQueryResult reports whether expression has a query, or calls current_setting or a function of the application.
func (c *CodeEffects) isQueryResult(expression bodyStep) bool {
	return expression.containsAny("select", "fetch", "current_setting") ||
		slices.ContainsFunc(expression.words, func(word string) bool { return c.index.functions[word] != nil })
}

func (c *CodeEffects) resolveDynamicName(name string, hasOwnName bool) (rootNames []string) {
	isComputed := name == "%" || name == ";"
	for _, tables := range c.index.tables {
		for _, table := range tables {
			isArgument := strings.Contains(c.SQL, "'"+table.Name+"'") || strings.Contains(c.SQL, "."+table.Name+"'")
			if strings.EqualFold(table.Name, name) || isComputed && (isArgument || hasOwnName && table.FormatName() == c.Table) {
				rootNames = append(rootNames, table.GetRootName())
			}
		}
	}
	return rootNames
}

// recomputesGroups reports whether the statement trigger code reads table only to store the aggregates of whole groups by an UPDATE
// or an upsert. The last batch with a row of a group then stores its final values.
func (c *CodeEffects) recomputesGroups(table *catalog.Table) bool {
	isFound := false
	for _, reached := range c.sources {
		for _, step := range splitBody(reached.sql) {
			if !slices.ContainsFunc(c.index.analyzeSQL(reachedSQL{sql: step.sql}).Uses, func(use TableUse) bool {
				return use.Table.GetRootName() == table.GetRootName()
			}) || reached.functionName == "" {
				continue
			} else if checkNesting(step.sql) != nil {
				return false
			}
			statement, err := parseStatement(step.sql)
			if isFound = true; err != nil || !isGroupUpdate(statement, table) {
				return false
			}
		}
	}
	return isFound
}

// dependsOnRows reports whether expression has a column or a subquery.
func dependsOnRows(expression *pg.Node) bool {
	return containsNode(func(node *pg.Node) bool { return node.GetColumnRef() != nil || node.GetSubLink() != nil }, expression)
}

// convertUpsert returns the DO UPDATE clause of insert, or nil if that can keep an aggregate that an earlier batch has inserted.
func convertUpsert(insert *pg.InsertStmt, table *catalog.Table) *pg.UpdateStmt {
	conflict, query := insert.GetOnConflictClause(), insert.GetSelectStmt().GetSelectStmt()
	values := query.GetTargetList()
	if rows := query.GetValuesLists(); len(rows) > 0 {
		values = rows[0].GetList().GetItems()
	}
	aggregates := slices.DeleteFunc(slices.Clone(values), func(value *pg.Node) bool {
		return !containsNode(func(node *pg.Node) bool {
			return node.GetSubLink() != nil || node.GetFuncCall().GetAggStar() || len(node.GetFuncCall().GetArgs()) > 0
		}, value)
	})
	assignments := slices.DeleteFunc(slices.Clone(conflict.GetTargetList()), func(item *pg.Node) bool { return !dependsOnRows(item) })
	if len(assignments) < max(1, len(aggregates)) || conflict.WhereClause != nil || query.GetHavingClause() != nil {
		return nil
	}
	for index, column := range insert.Cols[:min(len(insert.Cols), len(values))] {
		isAssigned := slices.ContainsFunc(assignments, func(item *pg.Node) bool { return item.GetResTarget().Name == column.GetResTarget().Name })
		if !isAssigned && (containsCall(isBuiltinAggregate, values[index]) || listAggregateNames(table, values[index]) != nil) {
			return nil
		}
	}
	return &pg.UpdateStmt{Relation: insert.Relation, TargetList: conflict.TargetList}
}

// readsPreviousValue is isCumulativeUpdate, but attributes an unqualified name in a subquery to table if that has such a column.
func readsPreviousValue(update *pg.UpdateStmt, table *catalog.Table) (isFound bool) {
	targetName := cmp.Or(update.Relation.Alias.GetAliasname(), update.Relation.Relname)
	walkNodes(func(node *pg.Node) bool {
		if node.GetColumnRef() == nil && node.GetSubLink() == nil {
			return true
		}
		isFound = isFound || containsNode(func(inner *pg.Node) bool {
			fields := inner.GetColumnRef().GetFields()
			isTargetColumn := len(fields) > 1 && getString(fields[len(fields)-2]) == targetName ||
				len(fields) == 1 && (inner == node || table.FindColumn(getString(fields[0])) == nil)
			return isTargetColumn &&
				slices.ContainsFunc(update.TargetList, func(item *pg.Node) bool { return item.GetResTarget().Name == deriveColumnName(inner) })
		}, node)
		return false
	}, update.TargetList...)
	return isFound
}

// keepsFirstValue reports whether a later batch can skip a row that update has changed, because its WHERE clause reads an assigned
// column or an aggregate of table. A test that any computed column differs from its new value skips only rows that are up to date.
func keepsFirstValue(update *pg.UpdateStmt, table *catalog.Table) (isFound bool) {
	targetName := cmp.Or(update.Relation.Alias.GetAliasname(), update.Relation.Relname)
	findAssignment := func(node *pg.Node) *pg.Node {
		fields := node.GetColumnRef().GetFields()
		for _, item := range update.TargetList {
			if (len(fields) == 1 || len(fields) > 1 && getString(fields[0]) == targetName) && item.GetResTarget().Name == deriveColumnName(node) {
				return item
			}
		}
		return nil
	}
	aggregateNames := listAggregateNames(table, slices.Concat(update.FromClause, update.WithClause.GetCtes())...)
	walkNodes(func(node *pg.Node) bool {
		if isDifferenceTest(node) && slices.ContainsFunc(update.TargetList, dependsOnRows) &&
			!slices.ContainsFunc(update.TargetList, func(item *pg.Node) bool {
				return dependsOnRows(item) && !containsNode(func(inner *pg.Node) bool { return findAssignment(inner) == item }, node)
			}) {
			return false
		}
		isFound = isFound || findAssignment(node) != nil || node.GetSubLink() != nil && listAggregateNames(table, node) != nil ||
			node.GetColumnRef() != nil && slices.Contains(aggregateNames, deriveColumnName(node))
		return node.GetSubLink() == nil
	}, update.WhereClause)
	return isFound
}

// isDifferenceTest reports whether node is <> or IS DISTINCT FROM without a constant operand, or a disjunction of such tests.
func isDifferenceTest(node *pg.Node) bool {
	if disjunction := node.GetBoolExpr(); disjunction.GetBoolop() == pg.BoolExprType_OR_EXPR {
		return !slices.ContainsFunc(disjunction.Args, func(term *pg.Node) bool { return !isDifferenceTest(term) })
	}
	test := node.GetAExpr()
	return test != nil && (test.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT || getString(test.Name[0]) == "<>") &&
		dependsOnRows(test.Lexpr) && dependsOnRows(test.Rexpr)
}

func isBuiltinAggregate(call *pg.FuncCall) bool {
	return getBuiltinClasses()[builtinName{name: getBuiltinName(call.Funcname)}] == classAggregate
}

// listAggregateNames returns the names of the output columns that the queries in nodes compute by a built-in aggregate, if one reads table.
func listAggregateNames(table *catalog.Table, nodes ...*pg.Node) (names []string) {
	readsTable := false
	walkNodes(func(node *pg.Node) bool {
		readsTable = readsTable || node.GetRangeVar().GetRelname() == table.Name
		if item := node.GetResTarget(); item != nil && containsCall(isBuiltinAggregate, node) {
			names = append(names, cmp.Or(item.Name, deriveColumnName(item.Val)))
		}
		subquery, cte := node.GetRangeSubselect(), node.GetCommonTableExpr()
		aliases := slices.Concat(subquery.GetAlias().GetColnames(), cte.GetAliascolnames())
		for index, item := range cmp.Or(subquery.GetSubquery(), cte.GetCtequery()).GetSelectStmt().GetTargetList() {
			if index < len(aliases) && containsCall(isBuiltinAggregate, item) {
				names = append(names, getString(aliases[index]))
			}
		}
		return true
	}, nodes...)
	if !readsTable {
		return nil
	}
	return names
}

// isGroupUpdate requires that the queries of table select their rows by equalities, and that the rest of statement
// names only those columns of table which the equalities or a GROUP BY name.
func isGroupUpdate(statement *pg.Node, table *catalog.Table) bool {
	var groupColumns, outerColumns []string
	update := cmp.Or(statement.GetUpdateStmt(), convertUpsert(statement.GetInsertStmt(), table))
	if update == nil || readsPreviousValue(update, table) || keepsFirstValue(update, table) {
		return false
	}
	target := update.Relation
	targetName := cmp.Or(target.Alias.GetAliasname(), target.Relname)
	isGrouped, hasQuery := target.Relname != table.Name, false
	isTable := func(node *pg.Node) bool { return node.GetRangeVar().GetRelname() == table.Name }
	readsTable := func(item *pg.Node) bool { return item.GetRangeSubselect() == nil && containsNode(isTable, item) }
	walkNodes(func(node *pg.Node) bool {
		query := node.GetSelectStmt()
		if !slices.ContainsFunc(query.GetFromClause(), readsTable) {
			isGrouped = isGrouped && !isTable(node)
			fields := node.GetColumnRef().GetFields()
			if len(fields) > 0 && getString(fields[0]) != targetName && table.FindColumn(deriveColumnName(node)) != nil {
				outerColumns = append(outerColumns, deriveColumnName(node))
			}
			return true
		}
		hasQuery = true
		walkNodes(func(inner *pg.Node) bool {
			if inner.GetColumnRef() != nil {
				groupColumns = append(groupColumns, deriveColumnName(inner))
			} else if operation := inner.GetAExpr(); operation != nil && getString(operation.Name[0]) != "=" {
				isGrouped = isGrouped && operation.Rexpr.GetAConst() != nil && slices.Contains([]string{"<", "<=", "<>", ">=", ">"}, getString(operation.Name[0]))
			}
			return true
		}, slices.Concat(query.GroupClause, query.FromClause, []*pg.Node{query.WhereClause})...)
		isGrouped = isGrouped && query.HavingClause == nil &&
			!containsCall(func(call *pg.FuncCall) bool { return call.Over != nil }, query.TargetList...)
		return false
	}, statement)
	isAssigned := func(name string) bool {
		return slices.ContainsFunc(update.TargetList, func(item *pg.Node) bool { return item.GetResTarget().Name == name })
	}
	return hasQuery && isGrouped && !slices.ContainsFunc(outerColumns, func(name string) bool {
		return !slices.Contains(groupColumns, name) && !isAssigned(name)
	})
}
