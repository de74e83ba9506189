package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// Stored code that gets the transaction's time in no other way has its reads replaced
// by wrappers, on the shards. This file selects and rewrites that code. See journal/decisions/time-wrappers.md.

// wrapperMarker is the argument of the call that stands for a wrapper in the analysis.
const wrapperMarker = "pgrekey_time_wrapper"

func maskTimeWrappers(sql string) string {
	return fencesql.ReplaceTimeWrappers(fencesql.ReplaceNotifyWrappers(sql, notifyWrapperMarker), func(readSQL string) string {
		switch {
		case idCallPattern.MatchString(readSQL):
			return " clock_timestamp(" + idWrapperMarker + ")"
		case storedCastPattern.MatchString(readSQL):
			return " coalesce(" + readSQL + ", " + wrapperMarker + ")"
		case queryCallPattern.MatchString(readSQL):
			return " " + readSQL
		}
		return " clock_timestamp(" + wrapperMarker + ")"
	})
}

var queryCallPattern = regexp.MustCompile(`(?i)\bcurrent_query\s*\(`)

// wrappedReadPattern captures the name of a function, or a keyword and its precision.
var wrappedReadPattern = regexp.MustCompile(
	`(?i)^(?:(?:pg_catalog\.)?(now|transaction_timestamp|statement_timestamp|current_query|` + idFunctionText + `)\s*\(\s*\)|` +
		`(current_timestamp|current_time|localtimestamp|localtime)(?:\s*\(\s*(\d)\s*\))?)`)

// WrapTimeReads returns the catalog.TimeReader.SQL definition with a wrapper around each read of the time. It is idempotent.
func WrapTimeReads(definition string) string {
	return WrapTimeReader(catalog.TimeReader{SQL: definition})
}

// WrapTimeReader is WrapTimeReads for a result of SelectTimeReaders.
func WrapTimeReader(reader catalog.TimeReader) string {
	definition := wrapFunctionCasts(wrapTimeReads(fencesql.RemoveTimeWrappers(reader.SQL), true, reader.KeepsUnqualifiedCalls))
	if parts := functionBodyPattern.FindStringSubmatch(definition); parts != nil && reader.WrapsNotifications {
		return parts[1] + wrapNotifications(parts[2])
	}
	return definition
}

// wrapTimeReads takes SQL that PostgreSQL has deparsed if isParsed, and else the quoted body of a function.
func wrapTimeReads(sql string, isParsed, keepsUnqualifiedCalls bool) string {
	var wrapped strings.Builder
	var position expressionTracker
	tokens, copiedLength := lexer{sql: sql}, 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		isExpression := position.addToken(current)
		var original, replacement string
		if body, isString := unquoteString(current); isString && isParsed && current.kind == tokenQuoted {
			tag := current.text[:(len(current.text)-len(body))/2]
			original, replacement = tag+body+tag, tag+wrapTimeReads(body, false, keepsUnqualifiedCalls)+tag
		} else if isExpression && current.kind == tokenWord && (isParsed || !keepsUnqualifiedCalls || !current.isWord(timeFunctionNames...)) {
			original, replacement = wrapTimeRead(current, sql[current.start:], isParsed)
		}
		if original != "" && strings.HasPrefix(sql[current.start:], original) {
			wrapped.WriteString(sql[copiedLength:current.start] + replacement)
			copiedLength = current.start + len(original)
		}
	}
	return wrapped.String() + sql[copiedLength:]
}

// wrapTimeRead returns the read at the start of sql, whose first token is first, and its wrapper. Without one, both are empty.
func wrapTimeRead(first token, sql string, isParsed bool) (original, wrapper string) {
	match := wrappedReadPattern.FindStringSubmatch(sql)
	if match == nil || !first.isWord("pg_catalog", match[1], match[2]) {
		return "", ""
	}
	setting, typeName := fencesql.TransactionTimeSetting, cmp.Or(keywordTypeNames[strings.ToLower(match[2])], "timestamptz")
	if strings.EqualFold(match[1], statementTimeName) {
		setting = fencesql.StatementTimeSetting
	} else if strings.EqualFold(match[1], "current_query") {
		setting, typeName = fencesql.QuerySetting, "text"
	} else if idTypeName := idTypeNames[strings.ToLower(match[1])]; idTypeName != "" {
		setting, typeName = fencesql.TransactionIDSetting, idTypeName
	}
	if match[3] != "" {
		typeName += "(" + match[3] + ")"
	}
	wrapper = fencesql.FormatTimeWrapper(match[0], setting, typeName, isParsed)
	following := lexer{sql: sql[len(match[0]):]}
	if following.readToken().isSymbol("(") || fencesql.RemoveTimeWrappers(wrapper) != match[0] {
		return "", ""
	}
	return match[0], wrapper
}

// expressionTracker tells an expression from a label and from a FROM item, where a call is valid and a wrapper is not.
type expressionTracker struct {
	previous token
	level    clauseState
	// outerLevels has the state before each open parenthesis.
	outerLevels []clauseState
}

type clauseState struct{ isInQuery, isInFromList, expectsFromItem bool }

// expressionKeywords can precede an expression.
var expressionKeywords = strings.Fields(`all and assert between by case default distinct else elseif elsif from having if not on or perform
	return returning select symmetric then using when where while`)

var fromListEndKeywords = strings.Fields("where group having window order limit returning set into loop then values")

// addToken reports whether an expression can start at current.
func (t *expressionTracker) addToken(current token) (isExpression bool) {
	isExpression = !t.level.expectsFromItem && !t.previous.isSymbol(".") && !t.previous.isWord("as")
	if keywordTypeNames[strings.ToLower(current.text)] != "" { // A keyword can also be a label without AS.
		isAfterOperator := t.previous.kind == tokenSymbol && !t.previous.isSymbol(")]*")
		isExpression = isExpression && (isAfterOperator || t.previous.kind == tokenEnd || t.previous.isWord(expressionKeywords...))
	}
	level, isFromItem := &t.level, t.level.expectsFromItem
	switch level.expectsFromItem = false; {
	case current.isSymbol("(["):
		t.outerLevels, t.level = append(t.outerLevels, t.level), clauseState{isFromItem, isFromItem, isFromItem}
	case current.isSymbol(")]") && len(t.outerLevels) > 0:
		t.level, t.outerLevels = t.outerLevels[len(t.outerLevels)-1], t.outerLevels[:len(t.outerLevels)-1]
	case current.isSymbol(";"):
		t.level = clauseState{}
	case current.isSymbol(","), current.isWord("join", "lateral"):
		level.expectsFromItem = level.isInFromList
	case current.isWord("from", "using") && level.isInQuery && !t.previous.isWord("distinct"):
		level.isInFromList, level.expectsFromItem = true, true
	case current.isWord("select", "update", "delete", "merge", "perform"):
		t.level = clauseState{isInQuery: true}
	case current.isWord(fromListEndKeywords...):
		level.isInFromList = false
	}
	t.previous = current
	return isExpression
}

func (e *Effects) readsShardTime() bool { return explainShardTime(*e) != "" }

// SelectTimeReaders returns those of readers that would read a shard's own time or transaction ID without WrapTimeReads.
func SelectTimeReaders(tables []catalog.Table, definitions *catalog.Definitions, readers []catalog.TimeReader) []catalog.TimeReader {
	s := newSchema(tables, definitions)
	// isSelected has the names of functions, triggers and rules, and the quoted names of the tables whose defaults are selected.
	isSelected := map[string]bool{}
	for index := range tables {
		isSelected[tables[index].FormatName()] = s.findDefinition(&tables[index]).HasColumnPrivileges
	}
	// A statement reads its views by their names, and so with their own reads, if one of them has these properties.
	selectsViews := slices.ContainsFunc(definitions.Relations, func(relation catalog.Relation) bool {
		return relation.GrantsAccess || relation.HasRowSecurity
	})
	isNotifier, hasDeferrableTrigger := map[string]bool{}, false
	for _, code := range AnalyzeImplicitCode(tables, definitions) {
		hasDeferrableTrigger = hasDeferrableTrigger || code.IsDeferrable
		if code.canWrapNotifications() {
			for _, reached := range code.sources[1:] {
				isSelected[reached.functionName], isNotifier[reached.functionName] = true, true
			}
		}
		if effects := s.scanOverridableEffects(&code); effects.readsShardTime() {
			isSelected[code.Name] = true
			for _, reached := range code.sources[1:] {
				isSelected[reached.functionName], selectsViews = true, selectsViews || reached.functionName == ""
			}
		}
		if effects := s.scanOverridableEffects(code.assumeWrappers()); effects.readsShardTime() {
			for _, use := range code.Uses {
				isSelected[use.Table.FormatName()] = isSelected[use.Table.FormatName()] || use.IsWrite
			}
		}
	}
	for _, overload := range definitions.Functions {
		function := s.functions[overload.Name]
		isCallable := function.refusalCause == "" && !overload.IsTrigger
		if effects := function.collectEffects(); isCallable && effects.readsShardTime() {
			function.markReached(isSelected, map[*userFunction]bool{})
		}
	}
	readers = slices.Clone(readers)
	for index := range readers {
		readers[index].WrapsNotifications = isNotifier[readers[index].Name]
		readers[index].KeepsUnqualifiedCalls = s.canCallOwnTimeFunction(readers[index].SQL)
	}
	return slices.DeleteFunc(readers, func(reader catalog.TimeReader) bool {
		if idCallPattern.MatchString(reader.SQL) || wrapFunctionCasts(reader.SQL) != reader.SQL ||
			hasDeferrableTrigger && queryCallPattern.MatchString(reader.SQL) {
			return false
		}
		if reader.Kind != catalog.TimeReaderPolicy && reader.Kind != catalog.TimeReaderView {
			return !isSelected[reader.Name]
		}
		effects := scanCode(reader.SQL)
		return !effects.readsShardTime() || reader.Kind == catalog.TimeReaderView && !selectsViews
	})
}

// ownSearchPathPattern captures the search_path in the definition of a function.
var ownSearchPathPattern = regexp.MustCompile(`(?m)^ SET search_path TO (.*)$`)

// canCallOwnTimeFunction reports whether an unqualified call in the definition of a function can resolve
// to the application's own now(), or the like, whose value a wrapper would replace.
func (s *schema) canCallOwnTimeFunction(definition string) bool {
	path := ownSearchPathPattern.FindStringSubmatch(definition)
	if !strings.HasPrefix(definition, "CREATE OR REPLACE FUNCTION") || path != nil && !strings.Contains(path[1], ", 'pg_catalog'") {
		return false
	}
	return slices.ContainsFunc(overridableCallPattern.FindAllStringSubmatch(definition, -1), func(call []string) bool {
		function := s.functions[strings.ToLower(call[2])]
		return call[1] == "" && function != nil && function.nullarySchemas != nil
	})
}

// markReached adds the names of f and of the functions that it reaches to isReached.
func (f *userFunction) markReached(isReached map[string]bool, isVisited map[*userFunction]bool) {
	isReached[f.name], isVisited[f] = true, true
	for _, called := range f.calledFunctions {
		if !isVisited[called] {
			called.markReached(isReached, isVisited)
		}
	}
}

// assumeWrappers returns the code as it is after WrapTimeReads.
func (c *CodeEffects) assumeWrappers() *CodeEffects {
	wrapped := *c
	wrapped.sources = slices.Clone(c.sources)
	wrapsNotifications := c.canWrapNotifications()
	for index, reached := range c.sources {
		if wrapsNotifications && reached.resolvesNamesLate {
			reached.sql = wrapNotifications(reached.sql)
		}
		if index > 0 || slices.Contains([]string{catalog.TimeReaderPolicy, catalog.TimeReaderRule, catalog.TimeReaderTrigger}, c.Kind) {
			wrapped.sources[index].sql = maskTimeWrappers(wrapTimeReads(reached.sql, false, false))
		}
	}
	return &wrapped
}
