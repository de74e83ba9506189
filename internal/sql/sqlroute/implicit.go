package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// Triggers, rules, defaults and the like run on the shard of their statement, without routing and without the
// filter of follower rows. This file finds the tables that such code can reach through any chain of calls and
// views. Like the check of functions it is lexical, and can find too much but never too little.

// CodeEffects is what one catalog.ImplicitCode can do.
type CodeEffects struct {
	catalog.ImplicitCode
	// Uses has each distinct use, in the order of discovery.
	Uses []TableUse
	// UnsafeCause completes the sentence "it ...". Unless it is empty, Uses can be incomplete.
	UnsafeCause string
	// Text is all SQL that the code reaches, in lower case and without comments.
	Text string
	// sources has the code's own SQL, and that of each function and view that it reaches.
	sources []reachedSQL
	// hasOwnSearchPath is true if the code can run under another search_path than its statement, or depends on that one.
	hasOwnSearchPath bool
	// canIgnoreConflict is true if the violation of a unique index may not fail the statement.
	canIgnoreConflict bool
	suppliedKeys      []suppliedKey
	// laterTriggers has the BEFORE triggers that get NEW from this one.
	laterTriggers []*CodeEffects
	index         *codeIndex
}

// TableUse is one way in which code uses a table.
type TableUse struct {
	Table *catalog.Table
	// IsInsert is true for the target of an INSERT, and IsWrite for that of any write.
	IsInsert, IsWrite bool
}

var (
	// queryKeywords precede, in its statement, every name that stands for a relation.
	queryKeywords = strings.Fields("from into join lock table truncate update using")
	// unsafeBuiltinPattern matches the functions that run a computed query, or exclude only the sessions of one shard.
	unsafeBuiltinPattern = regexp.MustCompile(`^((query|table|cursor|schema|database)_to_xml|ts_stat$|ts_rewrite$|pg_(try_)?advisory_)`)
)

// codeIndex finds definitions by their unqualified name, because neither search_path nor overloads are resolved.
type codeIndex struct {
	tables    map[string][]*catalog.Table
	views     map[string][]string
	functions map[string][]*catalog.Function
}

// AnalyzeImplicitCode returns the effects of each element of definitions.ImplicitCode.
func AnalyzeImplicitCode(tables []catalog.Table, definitions *catalog.Definitions) []CodeEffects {
	index := &codeIndex{tables: map[string][]*catalog.Table{}, views: map[string][]string{}, functions: map[string][]*catalog.Function{}}
	for position := range tables {
		index.tables[tables[position].Name] = append(index.tables[tables[position].Name], &tables[position])
	}
	for _, relation := range definitions.Relations {
		if relation.ViewQuery != "" {
			index.views[relation.Name] = append(index.views[relation.Name], relation.ViewQuery)
		}
	}
	for _, function := range definitions.Functions {
		index.functions[function.Name] = append(index.functions[function.Name], &function)
	}
	effects := make([]CodeEffects, len(definitions.ImplicitCode))
	for position, code := range definitions.ImplicitCode {
		effects[position] = *index.analyzeSQL(reachedSQL{sql: maskTimeWrappers(code.SQL), storedSQL: code.SQL})
		effects[position].ImplicitCode = code
	}
	linkBeforeTriggers(effects)
	propagateSearchPaths(effects, tables, definitions.ForeignKeyActions)
	return effects
}

// analyzeSQL returns the effects of first, without an ImplicitCode.
func (i *codeIndex) analyzeSQL(first reachedSQL) *CodeEffects {
	scanner := codeScanner{codeIndex: i, effects: &CodeEffects{index: i}, queue: []reachedSQL{first}, isQueued: map[string]bool{}}
	for next := 0; next < len(scanner.queue); next++ { //nolint:intrange // The loop appends to the queue.
		scanner.scanSQL(scanner.queue[next])
	}
	scanner.effects.Text, scanner.effects.sources = strings.ToLower(scanner.text.String()), scanner.queue
	return scanner.effects
}

type reachedSQL struct {
	// functionName is empty unless sql is the body of a function.
	functionName, sql string
	scalarArguments   []string
	resolvesNamesLate bool
	// storedSQL is sql before maskTimeWrappers.
	storedSQL string
}

type codeScanner struct {
	*codeIndex
	effects  *CodeEffects
	queue    []reachedSQL
	isQueued map[string]bool
	text     strings.Builder
}

func (s *codeScanner) enqueueSQL(reached reachedSQL) {
	reached.sql, reached.storedSQL = maskTimeWrappers(reached.sql), reached.sql
	if !s.isQueued[reached.sql] {
		s.isQueued[reached.sql], s.queue = true, append(s.queue, reached)
	}
}

func (s *codeScanner) addUnsafeCause(functionName, cause string) {
	if cause != "" && functionName != "" {
		cause = "calls " + functionName + ", which " + cause
	}
	s.effects.UnsafeCause = cmp.Or(s.effects.UnsafeCause, cause)
}

func (s *codeScanner) scanSQL(reached reachedSQL) {
	tokens, attributes := lexer{sql: reached.sql}, newAttributeTracker(reached.sql, reached.scalarArguments)
	// preceding has the last two tokens before the current name and its qualifiers.
	var preceding [2]token
	var previous token
	isInQuery := false
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		following := tokens
		next := following.readToken()
		isCall := attributes.addToken(current) || next.isSymbol("(")
		s.text.WriteString(current.text)
		if !current.isSymbol(".") && !next.isSymbol(".") {
			s.text.WriteByte(' ')
		}
		s.addUnsafeCause(reached.functionName, explainUnsafeToken(previous, current, next, isCall))
		if current.isWord("conflict", "merge") || current.isWord("exception") && next.isWord("when") {
			s.effects.canIgnoreConflict = true
		}
		isName := current.kind == tokenWord || current.text[0] == '"'
		if isName && next.isSymbol(".") || current.isSymbol(".") || current.isWord("only") {
			continue
		}
		if isName {
			name := parseIdentifierToken(current)
			s.followCalls(name, isCall)
			if isInQuery && !next.isSymbol("%") {
				s.followRelation(name, preceding, next)
			}
		}
		isInQuery = (isInQuery || current.isWord(queryKeywords...)) && !current.isSymbol(";")
		preceding = [2]token{preceding[1], current}
	}
}

// explainUnsafeToken returns why code with the token current cannot be accepted, or "".
func explainUnsafeToken(previous, current, next token, isCall bool) string {
	switch lowerCaseText := strings.ToLower(current.text); {
	case strings.Contains(lowerCaseText, "synchronous_commit"), strings.Contains(lowerCaseText, "session_replication_role"):
		return "names the setting " + strings.Trim(lowerCaseText, `'"`)
	case previous.isSymbol("&") && current.text[0] == '"':
		return "contains an identifier with escapes"
	case previous.isSymbol("."):
	case current.isWord("execute"),
		current.isWord("do") && (next.isWord("language", "u") || next.kind >= tokenString && next.kind <= tokenQuoted):
		return "runs dynamic SQL"
	case current.isWord("alter", "copy", "create", "drop"):
		return "contains " + strings.ToUpper(current.text)
	}
	if name := parseIdentifierToken(current); isCall && unsafeBuiltinPattern.MatchString(name) {
		return "calls " + name
	}
	return ""
}

func (s *codeScanner) followCalls(name string, isCall bool) {
	for _, function := range s.functions[name] {
		isCompiled := function.Language == "c" || function.Language == "internal"
		switch {
		case !isCall && !function.TakesRow:
		case function.Language == "sql", function.Language == "plpgsql":
			s.enqueueSQL(reachedSQL{
				functionName: name, sql: function.Body, scalarArguments: function.ScalarArguments, resolvesNamesLate: function.ResolvesNamesLate,
			})
			s.effects.hasOwnSearchPath = s.effects.hasOwnSearchPath || function.HasOwnSearchPath
		case isCompiled && function.IsImmutable,
			slices.Contains(storedcode.SelfContainedExtensions, function.Extension), slices.Contains(storedcode.RowOnlyExtensions, function.Extension):
		default:
			s.addUnsafeCause(name, "is in language "+function.Language)
		}
	}
}

// followRelation records the use of name if its position allows a relation.
func (s *codeScanner) followRelation(name string, preceding [2]token, next token) {
	before, keyword := preceding[0], preceding[1]
	if !keyword.isWord(queryKeywords...) && !keyword.isSymbol(",(") || next.isSymbol("(") && !keyword.isWord("into") {
		return
	}
	isInsert := before.isWord("insert") && keyword.isWord("into")
	isWrite := isInsert || keyword.isWord("update", "truncate") || before.isWord("delete", "merge", "truncate")
	for _, table := range s.tables[name] {
		if use := (TableUse{Table: table, IsInsert: isInsert, IsWrite: isWrite}); !slices.Contains(s.effects.Uses, use) {
			s.effects.Uses = append(s.effects.Uses, use)
		}
	}
	for _, query := range s.views[name] {
		if s.enqueueSQL(reachedSQL{sql: query}); isWrite {
			s.addUnsafeCause("", "writes view "+name)
		}
	}
}
