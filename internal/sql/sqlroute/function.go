package sqlroute

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// The SQL inside a function or a policy gets neither routing nor the filter of
// follower rows. So it may read reference tables, and use no other table and no
// state of its connection. The check is lexical: it looks for names, whatever
// their role, which can refuse too much but never too little.
// See journal/decisions/hidden-sql.md.

// effectKeywords occur in every statement that writes, locks, changes the session or runs computed SQL.
var effectKeywords = strings.Fields(`alter analyze call cluster copy create deallocate delete discard do drop execute grant insert
	listen load lock merge pgrekey prepare reassign refresh reindex reset revoke set share truncate update`)

// compiledFunctionCause ends the hiddenSQL.refusalCause of a function whose code the router cannot read.
const compiledFunctionCause = " and not IMMUTABLE"

// classOrder lists the classes of functions from the least to the most restricted.
var classOrder = []nameClass{classUnknown, classScalar, classVolatile, classSet, classAggregate}

// hiddenSQL is what routing needs to know about a function body or a policy.
type hiddenSQL struct {
	// refusalCause completes the sentence "it ...". It is empty if the SQL has the same result on every shard.
	refusalCause        string
	readsReferenceTable bool
	callsNextval        bool
	// callsVolatile is true if it reaches a volatile function, whatever its own declaration is.
	callsVolatile    bool
	hasOwnSearchPath bool
	// isSelfContained is true for policies that name no relation and no user's function.
	isSelfContained bool
	// texts has the SQL of each overload.
	texts []string
	// tableName and invokingSQL are the arguments of conversionIndex.findInSQL. invokingSQL is empty for compiled functions.
	tableName, invokingSQL string
	// effects omits those of calledFunctions.
	effects         Effects
	calledFunctions []*userFunction
}

// userFunction combines the overloads of one name in all schemas, because the router does not resolve types.
type userFunction struct {
	hiddenSQL
	name          string
	class         nameClass
	takesRow      bool
	takesTime     bool
	resultColumns []string
	// nullarySchemas has the schemas of the overloads without arguments.
	nullarySchemas []string
	// canOverrideAggregate is true if a call with at most one argument can resolve to a function with unknown merge semantics.
	canOverrideAggregate bool
}

func getStricterClass(first, second nameClass) nameClass {
	return classOrder[max(slices.Index(classOrder, first), slices.Index(classOrder, second))]
}

func (s *schema) addFunctions(functions []catalog.Function) {
	for _, function := range functions {
		combined := cmp.Or(s.functions[function.Name], &userFunction{name: function.Name, class: classScalar})
		for class, isMember := range map[nameClass]bool{
			classVolatile: function.IsVolatile, classSet: function.ReturnsSet, classAggregate: function.IsAggregate,
		} {
			if isMember {
				combined.class = getStricterClass(combined.class, class)
			}
		}
		if function.ArgumentCount == 0 {
			combined.nullarySchemas = append(combined.nullarySchemas, function.Schema)
		}
		combined.takesRow = combined.takesRow || function.TakesRow
		combined.takesTime = combined.takesTime || function.TakesTime
		combined.hasOwnSearchPath = combined.hasOwnSearchPath || function.HasOwnSearchPath
		combined.resultColumns = append(combined.resultColumns, function.ResultColumns...)
		combined.canOverrideAggregate = combined.canOverrideAggregate || !function.IsAggregate ||
			function.ArgumentCount <= 1 && !slices.Contains(storedcode.SelfContainedExtensions, function.Extension)
		s.functions[function.Name] = combined
	}
	for _, function := range functions {
		switch combined := s.functions[function.Name]; {
		case function.Language == "sql" && containsWord(function.Body, "into"): // SELECT INTO creates a table.
			combined.refusalCause = "contains INTO"
		case function.Language == "sql", function.Language == "plpgsql":
			combined.effects.addEffects(scanFunction(&function), "")
			s.hasIDFunction = s.hasIDFunction || combined.effects.TransactionID.IsRead
			combined.invokingSQL = sqltext.QuoteIdentifier(function.Name) + "()"
			s.scanHiddenSQL(&combined.hiddenSQL, function.Body, function.ScalarArguments)
		case function.ArgumentCount > 0 && slices.Contains(settingFunctions, function.Name):
			combined.refusalCause = "changes a setting of one pooled connection"
		case !function.IsImmutable && !slices.Contains(storedcode.SelfContainedExtensions, function.Extension):
			combined.refusalCause = "is in language " + function.Language + compiledFunctionCause
		}
	}
	s.propagateCalls(functions)
}

// propagateCalls gives each of functions the properties of those that it reaches.
func (s *schema) propagateCalls(functions []catalog.Function) {
	for isChanged := true; isChanged; {
		isChanged = false
		for _, function := range functions {
			isChanged = s.functions[function.Name].addEffectsOfCalls() || isChanged
		}
	}
}

func containsWord(sql, word string) bool {
	tokens := lexer{sql: sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.isWord(word) {
			return true
		}
	}
	return false
}

// scanHiddenSQL adds the direct properties of sql to result. Of its effects, it adds only the notifications.
// argumentNames is catalog.Function.ScalarArguments.
func (s *schema) scanHiddenSQL(result *hiddenSQL, sql string, argumentNames []string) {
	tokens, attributes := lexer{sql: sql}, newAttributeTracker(sql, argumentNames)
	result.texts = append(result.texts, sql)
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isAttributeCall := attributes.addToken(current)
		if current.kind != tokenWord && current.text[0] != '"' {
			continue
		}
		following := tokens
		name, next := parseIdentifierToken(current), following.readToken()
		isCall, isQualifier := next.isSymbol("(") || isAttributeCall, next.isSymbol(".")
		isReference, isRelation := s.relationNames[name]
		cause := ""
		switch {
		case current.isWord(effectKeywords...) && !previous.isSymbol("."):
			cause = "contains " + strings.ToUpper(name)
		case name == reservedSchema && isQualifier:
			cause = "contains PGREKEY"
		case name == "", previous.isSymbol("&") && current.text[0] == '"':
			cause = "contains an identifier with escapes"
		case isRelation && !isReference && !isQualifier:
			cause = "names relation " + name
		case isCall && checkBuiltinFunction(name) != nil:
			cause = "calls " + name
		}
		result.refusalCause = cmp.Or(result.refusalCause, cause)
		result.effects.inspectNotificationToken(previous, current, name)
		result.readsReferenceTable = result.readsReferenceTable || isReference
		result.callsNextval = result.callsNextval || isCall && name == nextvalName
		result.callsVolatile = result.callsVolatile || isCall && getBuiltinClasses()[builtinName{name: name}] == classVolatile
		if called := s.functions[name]; called != nil && (isCall || called.takesRow) {
			result.calledFunctions = append(result.calledFunctions, called)
		}
	}
}

// parseIdentifierToken returns the name that a word or a quoted identifier stands for, or "".
func parseIdentifierToken(identifier token) string {
	parts, err := catalog.ParseQualifiedName(identifier.text)
	if err != nil {
		return ""
	}
	return parts[0]
}

// addEffectsOfCalls reports whether it has changed h.
func (h *hiddenSQL) addEffectsOfCalls() (isChanged bool) {
	for _, called := range h.calledFunctions {
		if called.refusalCause != "" && h.refusalCause == "" {
			h.refusalCause, isChanged = "calls "+called.name+", which "+called.refusalCause, true
		}
		if called.readsReferenceTable && !h.readsReferenceTable {
			h.readsReferenceTable, isChanged = true, true
		}
		if called.callsNextval && !h.callsNextval {
			h.callsNextval, isChanged = true, true
		}
		if (called.callsVolatile || called.class == classVolatile) && !h.callsVolatile {
			h.callsVolatile, isChanged = true, true
		}
	}
	return isChanged
}

// findUserFunction returns the user-defined functions that call can refer to, or nil.
func (s *schema) findUserFunction(call *pg.FuncCall) *userFunction {
	if count := len(call.Funcname); count == 1 || getString(call.Funcname[count-2]) != "pg_catalog" {
		return s.functions[getString(call.Funcname[count-1])]
	}
	return nil
}

func (s *schema) classifyFunction(call *pg.FuncCall) nameClass {
	if len(call.Funcname) == 2 && getString(call.Funcname[0]) == "information_schema" {
		return classScalar
	}
	class := getBuiltinClasses()[builtinName{name: getBuiltinName(call.Funcname)}]
	if function := s.findUserFunction(call); function != nil {
		return getStricterClass(class, function.class)
	}
	return class
}

// isAggregateCall reports whether call can be an aggregate or window function.
func (s *schema) isAggregateCall(call *pg.FuncCall) bool {
	return s.classifyFunction(call) == classAggregate || call.Over != nil || call.AggStar || call.AggDistinct ||
		call.AggFilter != nil || len(call.AggOrder) > 0
}

// containsClass reports whether nodes call a function of one of classes, outside of subqueries.
func (s *schema) containsClass(nodes []*pg.Node, classes ...nameClass) bool {
	return containsCall(func(call *pg.FuncCall) bool { return slices.Contains(classes, s.classifyFunction(call)) }, nodes...)
}

// containsAggregate reports whether nodes can aggregate the rows of their query level.
func (s *schema) containsAggregate(nodes ...*pg.Node) bool {
	return containsNode(s.isAggregate, nodes...)
}

// isAggregate is isAggregateCall for any node.
func (s *schema) isAggregate(node *pg.Node) bool {
	call := node.GetFuncCall()
	return node.GetJsonArrayAgg() != nil || node.GetJsonObjectAgg() != nil || call != nil && s.isAggregateCall(call)
}

var errReservedFunction = newRefusal("Remove the call.", "the functions of schema pgrekey are reserved for the router")

// inspectCall refuses a call that cannot be exact on any route.
func (a *analyzer) inspectCall(call *pg.FuncCall) {
	count := len(call.Funcname)
	name := getString(call.Funcname[count-1])
	switch function := a.schema.findUserFunction(call); {
	case count == 2 && getString(call.Funcname[0]) == "pgrekey" && slices.Contains(gatherFunctionNames, name):
		a.callsGatherFunction = true
	case isLockTest(call):
	case count == 2 && getString(call.Funcname[0]) == "pgrekey" && slices.Contains(evaluationFunctionNames, name):
		a.isEvaluationQuery, a.callsNextval = true, a.callsNextval || name == generateIdentityName || name == approachValueName
	case count > 1 && getString(call.Funcname[count-2]) == "pgrekey":
		a.recordRefusal(errReservedFunction)
	case function != nil:
		a.addHiddenSQL(&function.hiddenSQL, "function "+name)
	case a.schema.classifyFunction(call) == classUnknown:
		a.recordRefusal(&Error{
			Code: codeUndefinedFunction, Message: "function " + name + " does not exist",
			Hint: "The router learns of a new function within seconds. Write a cast with CAST or ::.",
		})
	}
	if !slices.Contains(a.settingCalls, call) {
		a.recordRefusal(checkBuiltinFunction(name))
	}
	a.callsNextval = a.callsNextval || name == nextvalName
	a.usesCatalog = a.usesCatalog || canHandleOIDs(name)
}

// oidFreeFunctionNames have no OID among their parameters and results.
var oidFreeFunctionNames = strings.Fields(`pg_notify pg_size_pretty pg_size_bytes pg_column_size pg_sleep pg_sleep_for pg_sleep_until
	pg_backend_pid pg_current_xact_id pg_current_xact_id_if_assigned`)

// canHandleOIDs reports whether a number in a statement that calls the function can be an OID, which the router then translates.
func canHandleOIDs(functionName string) bool {
	return functionName == "format_type" || strings.HasPrefix(functionName, "to_reg") ||
		strings.HasPrefix(functionName, "pg_") && !slices.Contains(oidFreeFunctionNames, functionName)
}

func (a *analyzer) addHiddenSQL(hidden *hiddenSQL, description string) {
	a.effects.addEffects(hidden.collectEffects(), description)
	if hidden.invokingSQL != "" {
		a.effects.addEffects(a.schema.conversions.findInSQL(hidden.tableName, hidden.invokingSQL), description)
	}
	a.readsReferenceTable = a.readsReferenceTable || hidden.readsReferenceTable
	a.callsNextval = a.callsNextval || hidden.callsNextval
	a.dependence.reachesStoredCode = a.dependence.reachesStoredCode || !hidden.isSelfContained
	a.addSequenceTexts(hidden)
	if hidden.refusalCause != "" {
		a.recordRefusal(newRefusal("Send that SQL as statements of the application.",
			"%s can run SQL that the router cannot route: it %s", description, hidden.refusalCause))
	}
}

// findShardDependence names a part of a top-level statement that has one value in one database but another on each shard, or returns "".
func (a *analyzer) findShardDependence(statement *pg.Node) (feature string) {
	walkNodes(func(node *pg.Node) bool {
		if fields := node.GetColumnRef().GetFields(); len(fields) > 0 && slices.Contains(systemColumns, getString(fields[len(fields)-1])) {
			feature = "system column " + getString(fields[len(fields)-1])
		}
		if node != statement && (node.GetSelectStmt() != nil || node.GetRangeFunction() != nil) {
			walkNodes(func(inner *pg.Node) bool {
				if a.schema.isVolatileCall(inner.GetFuncCall()) {
					feature = "a volatile function in a subquery or in FROM"
				}
				return feature == "" && !isTypeSource(inner)
			}, node)
		}
		return feature == "" && !isTypeSource(node) && !isLockTest(node.GetFuncCall()) && listVersionColumns(node) == nil
	}, statement)
	return feature
}

// systemColumns omits tableoid, whose usual form tableoid::regclass is the same on every shard.
var systemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax"}

func isSystemColumn(name string) bool {
	return name == "tableoid" || slices.Contains(systemColumns, name)
}

// isClockRead reports whether node returns the time of day of the shard's own transaction.
func isClockRead(node *pg.Node) bool {
	operation := node.GetSqlvalueFunction().GetOp().String()
	return strings.Contains(operation, "TIME") ||
		slices.Contains([]string{"now", "transaction_timestamp", "statement_timestamp"}, getBuiltinName(node.GetFuncCall().GetFuncname()))
}
