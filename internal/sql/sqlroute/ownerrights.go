package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// A move, and a row move under row-level security, store rows as a role with the rights of all owners.
// That role runs the checks, index expressions and generated columns of every owner.

// definerViewMarker precedes the query of a view with catalog.Relation.IsDefinerView. No SQL of the catalog has a zero byte.
const definerViewMarker = "/*\x00*/"

var (
	// currentRolePattern matches the functions by which a view can return more rows to a role with more rights.
	currentRolePattern = regexp.MustCompile(`\b(current_user|current_role|session_user|pg_has_role|has_\w+_privilege)\b| user `)
	// publicBuiltinNames has the system views, and the volatile and the pg_ functions, that do the same for every role.
	publicBuiltinNames = strings.Fields(`clock_timestamp gen_random_uuid pg_column_size pg_input_is_valid pg_sleep pg_timezone_abbrevs
		pg_timezone_names pg_trigger_depth pg_typeof random timeofday`)
	systemColumnNames = strings.Fields("cmax cmin ctid tableoid xmax xmin")
	// aliasExcludedKeywords can follow a relation, and cannot be its alias.
	aliasExcludedKeywords = strings.Fields(
		"cross except fetch for full group having inner intersect into join left limit offset on order right union using where window")
)

// ListOwnerExcesses has an element for each of definitions.ImplicitCode. It completes the sentence "it ..." if that code
// can need a right that its owner lacks, and is "" otherwise. Code that PostgreSQL's parsers do not describe completely can need any right.
func ListOwnerExcesses(definitions *catalog.Definitions) []string {
	excesses := make([]string, len(definitions.ImplicitCode))
	if len(definitions.OwnerLimits) == 0 {
		return excesses
	}
	invoked := catalog.Definitions{
		Relations: slices.Clone(definitions.Relations), Functions: slices.Clone(definitions.Functions), ImplicitCode: definitions.ImplicitCode,
	}
	for index := range invoked.Functions {
		if function := &invoked.Functions[index]; function.IsDefiner { // It has the same rights for every caller.
			function.Language, function.Body = "sql", "/* "+function.Name+" */"
		}
	}
	tables := make([]catalog.Table, len(definitions.Relations))
	relations := map[*catalog.Table]*catalog.Relation{}
	for index, relation := range definitions.Relations {
		tables[index] = catalog.Table{Schema: relation.Schema, Name: relation.Name}
		relations[&tables[index]] = &definitions.Relations[index]
		if relation.IsDefinerView {
			invoked.Relations[index].ViewQuery = definerViewMarker + relation.ViewQuery
		}
	}
	analyzer := storedcode.NewAnalyzer(tables, &catalog.Definitions{Relations: definitions.Relations, Functions: invoked.Functions})
	for index, effects := range AnalyzeImplicitCode(tables, &invoked) {
		if limits, isLimited := definitions.OwnerLimits[effects.LimitedOwner]; isLimited {
			excesses[index] = cmp.Or(findOwnerExcess(&effects, limits, relations), findUnprovedUse(analyzer.Summarize(effects.ImplicitCode)))
		}
	}
	return excesses
}

// findUnprovedUse returns why the relations that the code of summary names may not be all that it uses, or "".
func findUnprovedUse(summary *storedcode.Summary) string {
	for _, access := range summary.Accesses {
		if access.Event != "" { // A write runs the table's triggers, rules and defaults.
			return "writes " + access.Table.FormatName()
		}
	}
	names := slices.Clone(summary.OtherRelations)
	for _, call := range summary.Calls {
		class := getBuiltinClasses()[builtinName{name: call.Name}]
		if call.Function == nil && (class == classVolatile || class != classUnknown && strings.HasPrefix(call.Name, "pg_")) {
			names = append(names, call.Name)
		}
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(publicBuiltinNames, name) }); len(names) > 0 {
		return "uses " + names[0]
	}
	return summary.UnknownCause
}

// canNameRelation reports whether the code can mean table, and not a column or a permitted relation with the same name.
func (c *CodeEffects) canNameRelation(table *catalog.Table, hasPermittedMatch bool) bool {
	text, name := strings.ReplaceAll(c.Text, `"`, ""), table.Name
	if hasPermittedMatch && !c.hasOwnSearchPath {
		name = table.Schema + "." + name
	}
	quotedName := regexp.QuoteMeta(strings.ToLower(strings.ReplaceAll(name, `"`, "")))
	isMatch, err := regexp.MatchString(`(?s)\b(from|into|update|table|truncate|lock) .*`+quotedName, text)
	return isMatch || err != nil
}

// listInvokerUses returns the uses for which PostgreSQL checks the current role, and the SQL that has them.
// These include the uses by the functions and the security_invoker views that any view reaches.
func (c *CodeEffects) listInvokerUses() (uses []TableUse, sqlByTable map[*catalog.Table][]string) {
	sqlByTable = map[*catalog.Table][]string{}
	tableIndex, readsRole := codeIndex{tables: c.index.tables}, currentRolePattern.MatchString(c.Text)
	for _, source := range c.sources {
		if !readsRole && strings.HasPrefix(source.sql, definerViewMarker) {
			continue
		}
		for _, use := range tableIndex.analyzeSQL(source).Uses {
			uses, sqlByTable[use.Table] = appendDistinct(uses, use), append(sqlByTable[use.Table], source.sql)
		}
	}
	return uses, sqlByTable
}

// exceedsColumnGrants reports whether sql can read a column of relation that role may not, by its name or as a part of a whole row.
func exceedsColumnGrants(sql string, relation *catalog.Relation, role string) bool {
	const padding = 4 // Semicolons at both ends keep the indexes of a token's neighbors in range.
	var tokens []token
	source := lexer{sql: strings.Repeat(";", padding) + sql}
	for current := source.readToken(); current.kind != tokenEnd; current = source.readToken() {
		tokens = append(tokens, current)
	}
	tokens = append(tokens, tokens[:padding]...)
	isNamed := func(index int, names ...string) bool {
		return (tokens[index].kind == tokenWord || tokens[index].text[0] == '"') && slices.Contains(names, parseIdentifierToken(tokens[index]))
	}
	rowNames, isDeclaration := []string{relation.Name}, map[int]bool{}
	for index := range tokens {
		if !isNamed(index, relation.Name) {
			continue
		}
		keyword, alias := index-1, index+1
		if tokens[keyword].isSymbol(".") {
			keyword -= 2
		}
		if tokens[alias].isWord("as") {
			alias++
		}
		switch next := tokens[alias]; {
		case !tokens[keyword].isWord("from", "join") || tokens[keyword-1].isWord("distinct"):
		case next.isWord(aliasExcludedKeywords...) || next.isSymbol(",);"):
			isDeclaration[index] = true
		case (next.kind == tokenWord || next.text[0] == '"') && !tokens[alias+1].isSymbol("("):
			rowNames, isDeclaration[index], isDeclaration[alias] = append(rowNames, parseIdentifierToken(next)), true, true
		}
	}
	columns, unreadableColumns := slices.Concat(relation.Columns, relation.ViewColumns), slices.Concat(relation.UnreadableColumns[role], systemColumnNames)
	for index, current := range tokens {
		isWholeRow := isNamed(index, rowNames...) && !isDeclaration[index] && (!tokens[index+1].isSymbol(".") || !isNamed(index+2, columns...))
		isStar := current.isSymbol("*") && (tokens[index+1].isWord("from", "into") || tokens[index+1].isSymbol(","))
		hasEscapes := current.isSymbol("&") && tokens[index+1].text[0] == '"'
		// The alias of a join in parentheses names a row with all columns.
		isNestedJoin := current.isWord("join") && isInJoinParentheses(tokens[:index])
		if isWholeRow || isStar || isNestedJoin || hasEscapes || current.isWord("natural") || isNamed(index, unreadableColumns...) {
			return true
		}
	}
	return false
}

// isInJoinParentheses reports whether an open parenthesis follows the FROM of the join that follows preceding.
func isInJoinParentheses(preceding []token) bool {
	depth := 0
	for index, current := range slices.Backward(preceding) {
		switch {
		case current.isSymbol(")"):
			depth++
		case current.isSymbol("("):
			if depth--; depth < 0 {
				return true
			}
		case depth == 0 && current.isWord("from") && !preceding[index-1].isWord("distinct", "rows") && !preceding[index-1].isSymbol("."):
			return false
		}
	}
	return false
}

func findOwnerExcess(effects *CodeEffects, limits catalog.OwnerLimits, relations map[*catalog.Table]*catalog.Relation) string {
	forbidden := limits.ForbiddenNames
	uses, sqlByTable := effects.listInvokerUses()
	isPermitted := func(use TableUse) bool {
		name, relation := use.Table.FormatName(), relations[use.Table]
		exceedsGrants := func(sql string) bool { return use.IsWrite || exceedsColumnGrants(sql, relation, effects.LimitedOwner) }
		if _, hasColumnGrants := relation.UnreadableColumns[effects.LimitedOwner]; hasColumnGrants && slices.ContainsFunc(sqlByTable[use.Table], exceedsGrants) {
			return false
		}
		return !slices.Contains(forbidden, name) && (!use.IsWrite || !slices.Contains(limits.UnwritableNames, name))
	}
	for _, use := range uses {
		isPermittedMatch := func(other TableUse) bool {
			return other.Table.Name == use.Table.Name && other.IsWrite == use.IsWrite && isPermitted(other)
		}
		if !isPermitted(use) && effects.canNameRelation(use.Table, slices.ContainsFunc(uses, isPermittedMatch)) {
			return "uses " + use.Table.FormatName() + " beyond the rights of its owner"
		}
	}
	usesSequence := strings.Contains(effects.Text, "nextval (") || strings.Contains(effects.Text, "setval (")
	for _, name := range forbidden {
		isCall := func(reached reachedSQL) bool { return reached.functionName == name && reached.sql == "/* "+name+" */" }
		if slices.ContainsFunc(effects.sources, isCall) || usesSequence && strings.Contains(effects.Text, strings.ToLower(name)) {
			return "uses " + name + ", which belongs to another owner"
		}
	}
	if slices.ContainsFunc(effects.sources, hasPrivilegeStatement) {
		return "changes privileges"
	}
	return ""
}
