package sqlroute

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// This file lists the columns that a trigger's queries read, so that an update of other columns does not count as a change of their result.

var (
	// queryPrefixPattern matches the PL/pgSQL before a query, and expressionPrefixPattern that before an expression.
	queryPrefixPattern      = regexp.MustCompile(`(?is)^(for\b.*?\bin|return\s+query)\b`)
	expressionPrefixPattern = regexp.MustCompile(`(?is)^((if|elsif|elseif|while|perform|return)\b|[\w.\s%]+:=|[\w.]+\s*=)`)
	// intoVariablesPattern matches an INTO clause before FROM or at the end of a statement.
	intoVariablesPattern = regexp.MustCompile(`(?i)\binto\s+(?:strict\s+)?[\w.]+(?:\s*,\s*[\w.]+)*(\s+from\b|\s*$)`)
)

// columnReads has the unqualified names of the columns that code reads from tables.
type columnReads struct {
	names []string
	// includesAll is true if the code uses a whole row, or SQL that is not analyzed.
	includesAll bool
}

// collectColumnReads analyzes the queries of code, and those of the functions and views that it reaches.
func (s *schema) collectColumnReads(code *CodeEffects) columnReads {
	reads := columnReads{includesAll: code.UnsafeCause != ""}
	sources := code.sources
	if code.Kind == "trigger" {
		sources = sources[1:] // The first is CREATE TRIGGER.
	}
	for _, source := range sources {
		for _, step := range splitBody(source.sql) {
			if !step.containsAny("from", "using", "table", "update") {
				continue
			}
			sql := expressionPrefixPattern.ReplaceAllString(queryPrefixPattern.ReplaceAllString(step.sql, ""), "SELECT ")
			if checkNesting(sql) != nil {
				return columnReads{includesAll: true}
			}
			statement, err := parseStatement(intoVariablesPattern.ReplaceAllString(sql, "$1"))
			if err != nil {
				return columnReads{includesAll: true}
			}
			s.addColumnReads(&reads, statement)
		}
	}
	return reads
}

func (s *schema) addColumnReads(reads *columnReads, statement *pg.Node) {
	var names, relationNames []string
	walkNodes(func(node *pg.Node) bool {
		relation, join, fields := node.GetRangeVar(), node.GetJoinExpr(), node.GetColumnRef().GetFields()
		switch {
		case relation != nil:
			relationNames = append(relationNames, relation.Relname, relation.GetAlias().GetAliasname())
			reads.includesAll = reads.includesAll || len(relation.GetAlias().GetColnames()) > 0
		case join != nil:
			reads.includesAll = reads.includesAll || join.IsNatural || join.Alias != nil
			for _, column := range join.UsingClause {
				names = append(names, getString(column))
			}
		case len(fields) > 0 && getString(fields[0]) != "new" && getString(fields[0]) != "old":
			name := getString(fields[len(fields)-1]) // It is empty for *, and relation.function passes the whole row.
			reads.includesAll = reads.includesAll || name == "" || len(fields) > 1 && s.functions[name] != nil
			names = append(names, name)
		}
		return true
	}, statement)
	isWholeRow := func(name string) bool { return name == "new" || name == "old" || slices.Contains(names, name) }
	reads.includesAll = reads.includesAll || slices.ContainsFunc(relationNames, isWholeRow)
	reads.names = appendDistinct(reads.names, names...)
}

// isAffectedBy reports whether one of changes can alter what the code reads from the table called rootName.
func (r *columnReads) isAffectedBy(changes []replayedChange, rootName string) bool {
	return slices.ContainsFunc(changes, func(change replayedChange) bool {
		return change.event.rootName == rootName && (r.includesAll || change.oldRow == nil || change.newRow == nil ||
			change.hasRowSecurity || change.oldRow.differsInColumns(change.newRow, r.names))
	})
}
