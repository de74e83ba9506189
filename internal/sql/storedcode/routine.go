package storedcode

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

var (
	// SelfContainedExtensions have no compiled function that runs SQL.
	SelfContainedExtensions = strings.Fields(`btree_gin btree_gist citext cube earthdistance fuzzystrmatch hstore intarray isn ltree
		pg_trgm pgcrypto seg unaccent uuid-ossp vector`)
	// RowOnlyExtensions have compiled trigger functions that only change the row that fires them.
	RowOnlyExtensions = strings.Fields("autoinc insert_username moddatetime")
	// queryFunctionPattern matches the built-in functions that run a query which an argument selects.
	queryFunctionPattern = regexp.MustCompile(`^((query|table|cursor|schema|database)_to_xml|ts_stat$|ts_rewrite$)`)
)

// routine is the state of one function, one view, or the code's own SQL.
type routine struct {
	*summarizer
	// location is Access.Location.
	location string
	// function is nil unless the routine is one.
	function *catalog.Function
	// variables is by name, and by $n for an argument. All declarations of one name share a variable.
	variables map[string]*variable
	// locals has a field for each variable.
	locals *Row
	// currentVersion is the version of locals to which the next assignment can belong, or nil.
	currentVersion *Version
	// useCount counts the uses of relations and of the application's functions.
	useCount int
	// choices has the rows of resolveChoice by selector.
	choices map[string]*Row
	// subqueries has the last result of addSelect for each query.
	subqueries map[*pg.SelectStmt]subquery
}

func (s *summarizer) newRoutine(location string) *routine {
	return &routine{
		summarizer: s, location: location, variables: map[string]*variable{},
		locals: &Row{FieldTypes: map[string][]string{}}, choices: map[string]*Row{}, subqueries: map[*pg.SelectStmt]subquery{},
	}
}

// addCall adds each function that nameParts can refer to.
func (r *routine) addCall(current *scope, nameParts []string, arguments []*pg.Node) {
	schemaName, name := splitName(nameParts)
	if schemaName == "" || schemaName == "pg_catalog" || r.functions[name] == nil {
		r.recordCall(Call{Name: name})
		r.summary.ChangesSetting = r.summary.ChangesSetting || name == "set_config"
		if queryFunctionPattern.MatchString(name) {
			r.addUnknownCause("calls " + name)
		}
	}
	for _, function := range r.functions[name] {
		if schemaName == "" || schemaName == function.Schema {
			r.recordCall(Call{Name: name, Function: function})
			r.useCount++
			r.passArguments(current, arguments, r.addFunction(function))
		}
	}
}

func (s *summarizer) recordCall(call Call) {
	if !slices.Contains(s.summary.Calls, call) {
		s.summary.Calls = append(s.summary.Calls, call)
	}
}

func isOutputOnly(argument catalog.Argument) bool {
	return argument.Mode == "o" || argument.Mode == "t"
}

func isOutput(argument catalog.Argument) bool { return isOutputOnly(argument) || argument.Mode == "b" }

// listParameters returns the arguments that are variables, each with a name.
func listParameters(function *catalog.Function) (parameters []catalog.Argument) {
	for _, argument := range function.Arguments {
		if function.Language == "plpgsql" || !isOutputOnly(argument) {
			argument.Name = cmp.Or(argument.Name, formatParameter(len(parameters)+1))
			parameters = append(parameters, argument)
		}
	}
	return parameters
}

func formatParameter(number int) string { return "$" + strconv.Itoa(number) }

// passArguments assigns the arguments of one call to the parameters of callee.
func (r *routine) passArguments(current *scope, arguments []*pg.Node, callee *routine) {
	// A procedure's call lists its output arguments and a function's does not, so later indexes are ambiguous.
	positionalCount := slices.IndexFunc(callee.function.Arguments, isOutputOnly)
	if positionalCount < 0 {
		positionalCount = len(arguments)
	}
	version := callee.locals.addVersion()
	for parameterIndex, parameter := range listParameters(callee.function) {
		var value Value
		for index, argument := range arguments {
			if named := argument.GetNamedArgExpr(); named.GetName() == parameter.Name {
				value = r.resolveValue(current, named.Arg)
			} else if named == nil && index == parameterIndex && index < positionalCount {
				value = r.resolveValue(current, argument)
			}
		}
		callee.variables[parameter.Name].assignValue(version, value)
	}
}

// assignOutputArguments gives any value to each variable in the call of a procedure that can have an output argument.
func (r *routine) assignOutputArguments(call *pg.FuncCall) {
	_, name := splitName(listNames(call.Funcname))
	if !slices.ContainsFunc(r.functions[name], func(function *catalog.Function) bool { return slices.ContainsFunc(function.Arguments, isOutput) }) {
		return
	}
	syntax.WalkNodes(func(node *pg.Node) bool {
		for _, name := range append(listNames(node.GetColumnRef().GetFields()), formatParameter(int(node.GetParamRef().GetNumber()))) {
			if target := r.variables[name]; target != nil {
				target.assignValue(r.locals.addVersion(), Value{})
			}
		}
		return true
	}, call.Args...)
}

// addFunction adds the body of function at its first call.
func (s *summarizer) addFunction(function *catalog.Function) *routine {
	if known := s.routines[function]; known != nil {
		return known
	}
	r := s.newRoutine("function " + function.Name)
	r.function, s.routines[function] = function, r
	if function.DefaultSQL != "" {
		r.addSQL(nil, "SELECT "+function.DefaultSQL)
	}
	for index, parameter := range listParameters(function) {
		r.variables[formatParameter(index+1)] = r.declareVariable(parameter.Name, parameter.TypeName)
	}
	source := strings.TrimPrefix(function.Body, function.DefaultSQL)
	switch isCompiled := function.Language == "c" || function.Language == "internal"; {
	case function.Language == "sql" && function.IsAggregate:
		_, calls, _ := strings.Cut(source, "\n")
		for call := range strings.SplitAfterSeq(calls, "() ") {
			if !strings.HasPrefix(call, "-") { // The aggregate has this support function.
				r.addSQL(nil, "SELECT "+call)
			}
		}
	case function.Language == "sql":
		for _, statement := range r.parseSQL("CREATE FUNCTION analyzed() " + formatSQLBody(source)) {
			r.addStatement(nil, cmp.Or(statement.GetCreateFunctionStmt().GetSqlBody(), statement))
		}
	case function.Language == "plpgsql":
		r.addProcedureBody(source)
	case isCompiled && function.IsImmutable,
		slices.Contains(SelfContainedExtensions, function.Extension), slices.Contains(RowOnlyExtensions, function.Extension):
	default:
		r.addUnknownCause("uses language " + function.Language)
	}
	return r
}

// formatSQLBody returns the source of a SQL function in the syntax of an unquoted body.
func formatSQLBody(source string) string {
	if strings.HasPrefix(strings.TrimSpace(source), "BEGIN ATOMIC") {
		return source
	}
	return "BEGIN ATOMIC " + source + "\n; END"
}
