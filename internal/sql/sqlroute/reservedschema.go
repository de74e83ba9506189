package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Routers call the functions of schema pgrekey as their clients' roles, so no privilege can reserve them.
// inspectCall refuses a qualified call in a query, and this file the other ways to name one.

const reservedSchema = "pgrekey"

var errReservedSearchPath = newRefusal("Remove it from search_path.", "schema pgrekey is reserved for the router, and cannot be in search_path")

func (p SearchPath) hasReservedSchema() bool {
	return slices.Contains(strings.Split(string(p), searchPathSeparator), reservedSchema)
}

// checkReservedSchema refuses a statement that can resolve a name in reservedSchema, or that defines a function which can.
// SET is accepted, because it must be able to repair searchPath.
func checkReservedSchema(statement *pg.Node, searchPath SearchPath) *Error {
	if isDDL, _ := classifyDDL(statement); searchPath.hasReservedSchema() && (isDDL || isQuery(statement) || statement.GetCopyStmt() != nil) {
		return errReservedSearchPath
	}
	for _, option := range slices.Concat(statement.GetCreateFunctionStmt().GetOptions(), statement.GetAlterFunctionStmt().GetActions()) {
		argument := option.GetDefElem().GetArg()
		if setting := argument.GetVariableSetStmt(); strings.EqualFold(setting.GetName(), searchPathSetting) {
			if value, _ := formatSettingValue(searchPathSetting, setting.Args); ParseSearchPath(value, "").hasReservedSchema() {
				return errReservedSearchPath
			}
		}
		if slices.ContainsFunc(argument.GetList().GetItems(), func(body *pg.Node) bool { return hasReservedCall(getString(body)) }) {
			return errReservedFunction
		}
	}
	return nil
}

// hasReservedCall reports whether sql has a call that is qualified with reservedSchema.
func hasReservedCall(sql string) bool {
	tokens := lexer{sql: sql}
	var preceding [3]token
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.isSymbol("(") && preceding[1].isSymbol(".") && parseIdentifierToken(preceding[0]) == reservedSchema {
			return true
		}
		preceding = [3]token{preceding[1], preceding[2], current}
	}
	return false
}
