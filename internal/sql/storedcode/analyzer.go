package storedcode

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Analyzer summarizes the code of one schema. It is not safe for concurrent use.
// It knows neither search_path nor the types of expressions, so a name stands for every object that it can refer to.
type Analyzer struct {
	// tablesByFormatName is by Table.FormatName. The next three are by unqualified name.
	tablesByFormatName map[string]*catalog.Table
	tables             map[string][]*catalog.Table
	views              map[string][]*catalog.Relation
	functions          map[string][]*catalog.Function
	types              *TypeIndex
	// operatorNames has the names of the application's operators.
	operatorNames []string
	// parsedSQL and parsedBodies let the tables that share a trigger function share its parsing.
	parsedSQL    map[string][]*pg.Node
	parsedBodies map[*catalog.Function]*procedureBody
}

// NewAnalyzer keeps pointers into its arguments.
func NewAnalyzer(tables []catalog.Table, definitions *catalog.Definitions) *Analyzer {
	a := &Analyzer{
		tablesByFormatName: map[string]*catalog.Table{}, tables: map[string][]*catalog.Table{},
		views: map[string][]*catalog.Relation{}, functions: map[string][]*catalog.Function{},
		parsedSQL: map[string][]*pg.Node{}, parsedBodies: map[*catalog.Function]*procedureBody{}, types: NewTypeIndex(tables, definitions),
	}
	for _, code := range definitions.ImplicitCode {
		if code.Kind == "operator" {
			a.operatorNames = append(a.operatorNames, code.Name)
		}
	}
	for index := range tables {
		table := &tables[index]
		a.tablesByFormatName[table.FormatName()], a.tables[table.Name] = table, append(a.tables[table.Name], table)
	}
	for index := range definitions.Relations {
		if view := &definitions.Relations[index]; view.ViewQuery != "" {
			a.views[view.Name] = append(a.views[view.Name], view)
		}
	}
	for index := range definitions.Functions {
		function := &definitions.Functions[index]
		a.functions[function.Name] = append(a.functions[function.Name], function)
	}
	return a
}

// GetTypes returns the index of the schema's types.
func (a *Analyzer) GetTypes() *TypeIndex { return a.types }

// findTables returns the tables that a name can refer to. schemaName is empty if it is unqualified.
func (a *Analyzer) findTables(schemaName, name string) []*catalog.Table {
	return slices.DeleteFunc(slices.Clone(a.tables[name]), func(table *catalog.Table) bool { return schemaName != "" && table.Schema != schemaName })
}

// summarizer fills one Summary. It visits each function and view once.
type summarizer struct {
	*Analyzer
	summary     *Summary
	routines    map[*catalog.Function]*routine
	viewResults map[*catalog.Relation]*tuple
	conversions []conversion
}

// Summarize describes code, which is an element of the definitions' ImplicitCode.
func (a *Analyzer) Summarize(code catalog.ImplicitCode) *Summary {
	summary := &Summary{Code: code, Table: a.tablesByFormatName[code.Table], NewRow: &Row{IsInput: true}, ResultRow: &Row{}}
	s := &summarizer{Analyzer: a, summary: summary, routines: map[*catalog.Function]*routine{}, viewResults: map[*catalog.Relation]*tuple{}}
	r := s.newRoutine("")
	switch code.Kind {
	case "trigger":
		r.addTrigger(code.SQL)
	case "rule":
		for _, statement := range r.parseSQL("CREATE RULE analyzed AS ON UPDATE " + code.SQL) {
			inputs := s.newInputScope()
			r.addExpressions(inputs, statement.GetRuleStmt().GetWhereClause())
			for _, action := range statement.GetRuleStmt().GetActions() {
				r.addStatement(inputs, action)
			}
		}
	default:
		inputs := &scope{}
		if table := summary.Table; table != nil {
			inputs.relations = []relation{{table.Name, newTableTuple(table, summary.NewRow)}}
		}
		r.addSQL(inputs, "SELECT "+code.SQL)
	}
	s.reviewConversions()
	return summary
}

// newInputScope returns a scope with the relations new and old.
func (s *summarizer) newInputScope() *scope {
	return &scope{relations: []relation{
		{"new", newTableTuple(s.summary.Table, s.summary.NewRow)}, {"old", newTableTuple(s.summary.Table, &Row{IsInput: true})},
	}}
}

// addTrigger takes "FOR EACH {ROW | STATEMENT} [WHEN (condition)] function(arguments)".
func (r *routine) addTrigger(sql string) {
	const levelIndex = 2
	tokens := scanTokens(sql)
	if len(tokens) <= levelIndex+1 {
		r.addUnknownCause("has an incomplete definition")
		return
	}
	r.summary.IsRowTrigger, tokens = tokens[levelIndex].text == "row", tokens[levelIndex+1:]
	if tokens[0].text == "when" {
		length := 1 + slices.IndexFunc(tokens, func(current token) bool { return current.text == ")" && current.depth == 0 })
		r.addSQL(r.newInputScope(), "SELECT "+sql[tokens[0].end:tokens[length].start])
		tokens = tokens[length:]
	}
	r.addSQL(nil, "SELECT "+sql[tokens[0].start:])
	if r.summary.ResultRow.Versions == nil { // A compiled function, such as moddatetime, assigns the columns that its arguments name.
		assigned := r.summary.ResultRow.addVersion()
		for _, argument := range tokens {
			if text := sql[argument.start:argument.end]; text[0] == '\'' {
				assigned.Fields[text[1:len(text)-1]] = Value{}
			}
		}
	}
}

func (r *routine) addUnknownCause(cause string) {
	r.summary.UnknownCause = cmp.Or(r.summary.UnknownCause, cause+formatLocation(r.location))
}

// formatLocation returns the suffix of a reason for an Access.Location.
func formatLocation(location string) string {
	if location == "" {
		return ""
	}
	return " in " + location
}

// parseSQL returns the statements of sql, which callers must not modify. After a syntax error it returns none.
func (r *routine) parseSQL(sql string) []*pg.Node {
	statements, isParsed := r.parsedSQL[sql]
	if isParsed {
		return statements
	}
	tree, err := pg.Parse(replaceWrappers(sql))
	if err != nil {
		r.addSyntaxError(err, sql)
		return nil
	}
	for _, statement := range tree.Stmts {
		statements = append(statements, statement.Stmt)
	}
	r.parsedSQL[sql] = statements
	return statements
}

func (r *routine) addSyntaxError(err error, sql string) {
	r.addUnparsedConversion(sql)
	r.addUnknownCause("has SQL that pgrekey cannot parse (" + err.Error() + ")")
}

// addSQL adds the statements of sql, and returns the result of the last.
func (r *routine) addSQL(outer *scope, sql string) *tuple {
	result := &tuple{isOpen: true}
	for _, statement := range r.parseSQL(sql) {
		result = r.addStatement(outer, statement)
	}
	return result
}
