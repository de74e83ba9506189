package sqlroute

import (
	"regexp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Each batch of a COPY has its own snapshot. A default that is not volatile has one value in one snapshot, so
// one that reads a reference table is evaluated once, and then sent with each row.

var (
	// An explicit cast to one of these two would truncate a value that the column refuses.
	characterTypePattern = regexp.MustCompile(`^character( varying)?(\(\d+\))?$`)
	// castTypePattern matches the other types whose casts equal an assignment, and whose binary values have no OID.
	castTypePattern = regexp.MustCompile(
		`^(smallint|integer|bigint|numeric|real|double precision|money|boolean|text|uuid|bytea|jsonb?|date|time|timestamp|interval)\b[^.]*$`)
)

// formatReferenceDefault returns the SQL of the default of column if it is such a one, and else "".
func (a *analyzer) formatReferenceDefault(definition *catalog.Relation, column *catalog.Column) string {
	sql, typeName := definition.Defaults[column.Name], column.GetBaseTypeName()
	if characterTypePattern.MatchString(typeName) {
		typeName = "text"
	}
	if sql == "" || definition.HasColumnPrivileges || !castTypePattern.MatchString(typeName) {
		return ""
	}
	value, readsReference := a.parseExpression(sql), false
	isVariable := func(call *pg.FuncCall) bool {
		function := a.schema.findUserFunction(call)
		readsReference = readsReference || function != nil && function.readsReferenceTable
		return a.schema.classifyFunction(call) != classScalar || function != nil && (function.refusalCause != "" || function.callsVolatile)
	}
	if containsCall(isVariable, value) || !readsReference {
		return ""
	}
	return "CAST(" + sql + " AS " + typeName + ")"
}
