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

// listDynamicReads returns the root names of the tables that the dynamic SQL of code visibly reads: by
// their names, or by a computed name if that can be an argument of the trigger or its own table.
func (c *CodeEffects) listDynamicReads() (rootNames []string) {
	for _, reached := range c.sources {
		var ownNameVariables []string
		for _, step := range splitBody(reached.sql) {
			text := normalizeCode(step.sql)
			hasOwnName := ownNamePattern.MatchString(text) || step.containsAny(ownNameVariables...)
			if !step.containsAny("execute") {
				if !step.containsAny("=") || step.containsAny("select", "insert", "update", "if", "raise") {
					continue
				} else if hasOwnName && !step.startsWith("new") {
					ownNameVariables = append(ownNameVariables, step.words[0])
				}
			}
			for _, match := range dynamicReadPattern.FindAllStringSubmatch(text, -1) {
				rootNames = appendDistinct(rootNames, c.resolveDynamicName(match[1], hasOwnName)...)
			}
		}
	}
	return rootNames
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

// recomputesGroups reports whether the statement trigger code reads table only to store the aggregates of whole groups by an UPDATE.
// The last batch with a row of a group then stores its final values.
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
			if isFound = true; err != nil || statement.GetUpdateStmt() == nil || !isGroupUpdate(statement, table) {
				return false
			}
		}
	}
	return isFound
}

// isGroupUpdate requires that the queries of table select their rows by equalities, and that the rest of statement
// names only those columns of table which the equalities or a GROUP BY name.
func isGroupUpdate(statement *pg.Node, table *catalog.Table) bool {
	var groupColumns, outerColumns []string
	target := statement.GetUpdateStmt().Relation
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
		isGrouped = isGrouped && !containsCall(func(call *pg.FuncCall) bool { return call.Over != nil }, query.TargetList...)
		return false
	}, statement)
	isAssigned := func(name string) bool {
		return slices.ContainsFunc(statement.GetUpdateStmt().TargetList, func(item *pg.Node) bool { return item.GetResTarget().Name == name })
	}
	return hasQuery && isGrouped && !slices.ContainsFunc(outerColumns, func(name string) bool {
		return !slices.Contains(groupColumns, name) && !isAssigned(name)
	})
}
