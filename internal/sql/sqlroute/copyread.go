package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// This file finds the reads of a COPY's table that the uses of a trigger do not show.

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
			text, targets := normalizeCode("EXECUTE "+step.sql), step.listTargets() // The prefix expands string constants.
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

// listTargets is listAssignedVariables with the variables of loops, cursors and GET DIAGNOSTICS.
func (s *bodyStep) listTargets() []string {
	switch {
	case s.startsWith("for", "foreach", "open") && len(s.words) > 1:
		return s.words[1:2]
	case s.startsWith("get") && slices.Index(s.words, "diagnostics") == 1 && len(s.words) > 2:
		return s.words[2:3]
	}
	return s.listAssignedVariables()
}
