package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// bodyStep is a PL/pgSQL statement, or the header of a compound one.
type bodyStep struct {
	sql string
	// words has the tokens in lower case, without the quotes of identifiers. It includes a final THEN or LOOP.
	words []string
	// depth is the number of enclosing compound statements, other than blocks.
	depth int
}

func (s *bodyStep) startsWith(words ...string) bool { return slices.Contains(words, s.words[0]) }

func (s *bodyStep) containsAny(words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(s.words, word) })
}

func (s *bodyStep) raisesError() bool {
	return s.startsWith("raise") && (len(s.words) == 1 || !slices.Contains(strings.Fields("debug log info notice warning"), s.words[1]))
}

// listAssignedVariables returns the targets of an assignment or of an INTO clause.
func (s *bodyStep) listAssignedVariables() (names []string) {
	if len(s.words) > 1 && slices.Contains([]string{":", "=", "[", "."}, s.words[1]) {
		return s.words[:1]
	}
	if match := intoClausePattern.FindStringSubmatch(strings.ReplaceAll(strings.Join(s.words, " "), "insert into ", "")); match != nil {
		return strings.Split(match[1], " , ")
	}
	return nil
}

var (
	intoClausePattern = regexp.MustCompile(` into (?:strict )?(\S+(?: , \S+)*)`)
	loopQueryPattern  = regexp.MustCompile(`(?is)^.*?\bfor\b.*?\bin\b`)
	// emptinessTestPattern matches the words of a condition that only tests whether a table has rows.
	emptinessTestPattern = regexp.MustCompile(`^if (not )?exists \( select (\S+ )?from \S+ (limit 1 )?\) then$`)
)

// splitBody divides the body of a PL/pgSQL function.
func splitBody(body string) (steps []bodyStep) {
	tokens := lexer{sql: body + "\n;"}
	var words []string
	var previous token
	start, depth, caseDepth := 0, 0, 0
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isFirst, followsEnd := len(words) == 0, len(words) == 1 && previous.isWord("end")
		if isFirst {
			start = current.start
		}
		switch {
		case current.isWord("if", "case", "loop") && followsEnd:
			depth--
		case current.isWord("case") && !isFirst:
			caseDepth++
		case current.isWord("end") && caseDepth > 0:
			caseDepth--
		}
		endsHeader := caseDepth == 0 && current.isWord("then", "loop") && !followsEnd ||
			isFirst && current.isWord("begin", "declare", "else", "exception")
		if !current.isSymbol(";") {
			words = append(words, strings.ToLower(strings.Trim(current.text, `"`)))
		}
		if len(words) > 0 && (endsHeader || current.isSymbol(";")) {
			step := bodyStep{tokens.sql[start:current.start], words, depth}
			if endsHeader && (current.isWord("loop") || step.startsWith("if", "case")) {
				depth++
			}
			steps, words = append(steps, step), nil
		}
	}
	return steps
}

// cutNestedSteps divides the steps that follow header into those inside it and the rest.
func cutNestedSteps(header *bodyStep, following []bodyStep) (nested, rest []bodyStep) {
	length := 0
	for length < len(following) && following[length].depth > header.depth {
		length++
	}
	return following[:length], following[length:]
}

// passesStateBetweenRows reports whether an iteration of the loop at depth, with the steps nested, can affect another or the steps rest.
func passesStateBetweenRows(depth int, nested, rest []bodyStep) bool {
	for _, step := range nested {
		if step.startsWith("exit", "return") {
			return true
		}
		for _, name := range step.listAssignedVariables() {
			usesName := func(other bodyStep) bool { return other.containsAny(name) }
			first := nested[max(0, slices.IndexFunc(nested, usesName))]
			isInitialized := first.depth == depth+1 && slices.Contains(first.listAssignedVariables(), name) &&
				!slices.Contains(first.words[slices.Index(first.words, name)+1:], name)
			if !isInitialized || slices.ContainsFunc(rest, usesName) {
				return true
			}
		}
	}
	return false
}

// checkSQL is checkStatement for text.
func (c *rowwiseChecker) checkSQL(sql string) bool {
	if checkNesting(sql) != nil {
		return false
	}
	statement, err := parseStatement(sql)
	c.aliases = listColumnAliases(statement)
	if err != nil || !c.checkStatement(statement, false) {
		return false
	}
	c.findConstantGenerator(statement)
	return true
}

// checkStep checks a step that uses a transition table. It returns those of following that the caller must still check.
func (c *rowwiseChecker) checkStep(step *bodyStep, following []bodyStep) (remaining []bodyStep, isRowwise bool) {
	nested, rest := cutNestedSteps(step, following)
	switch {
	case step.words[len(step.words)-1] == "loop":
		usesTable := func(other bodyStep) bool { return c.isUsedBy(&other) }
		return rest, c.checkSQL(loopQueryPattern.ReplaceAllString(step.sql, "")) &&
			!slices.ContainsFunc(nested, usesTable) && !passesStateBetweenRows(step.depth, nested, rest)
	case step.startsWith("if") && len(nested) > 0:
		return following, c.checkCondition(step, nested)
	case step.startsWith("perform"):
		return following, c.checkSQL("SELECT" + step.sql[len("perform"):])
	}
	return following, c.checkSQL(step.sql)
}

// checkCondition accepts an IF that raises an error if some row exists, or that only saves work if none does.
func (c *rowwiseChecker) checkCondition(step *bodyStep, nested []bodyStep) bool {
	switch match := emptinessTestPattern.FindStringSubmatch(strings.Join(step.words, " ")); {
	case match != nil && match[1] != "":
		return nested[0].startsWith("return")
	case match != nil && !slices.ContainsFunc(nested, func(other bodyStep) bool { return !c.isUsedBy(&other) }):
		return true
	}
	return nested[0].raisesError() && c.checkSQL("DELETE FROM pgrekey_condition WHERE"+step.sql[len("if"):])
}

// isUsedBy reports whether step has the name of a transition table where it can stand for a relation.
func (c *rowwiseChecker) isUsedBy(step *bodyStep) bool {
	start := slices.IndexFunc(step.words, func(word string) bool { return word == "from" || word == "table" || word == "using" })
	return start >= 0 && slices.ContainsFunc(c.tableNames, func(name string) bool {
		return slices.Contains(step.words[start:], strings.ToLower(name))
	})
}
