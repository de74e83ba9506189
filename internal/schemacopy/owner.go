package schemacopy

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/postgres"
)

// The name of an object is part of its entry's header, and can imitate the other fields. So
// any field that looks like such a type counts, and the schema and the owner are the last ones.
var (
	// expressionTypePattern matches the header of an object whose definition can have an expression. Merely
	// parsing one can run its owner's code, for example the constraint of a domain in an array constant.
	expressionTypePattern = regexp.MustCompile(`; Type: (TABLE|TABLE ATTACH|DEFAULT|DOMAIN|VIEW|MATERIALIZED VIEW|FUNCTION|PROCEDURE|AGGREGATE|` +
		`INDEX|INDEX ATTACH|CONSTRAINT|CHECK CONSTRAINT|FK CONSTRAINT|TRIGGER|RULE|POLICY|STATISTICS); Schema: `)
	schemaAndOwnerPattern = regexp.MustCompile(`^.*; Schema: (.*); Owner: (.*)$`)
	// superuserFunctionPattern matches the attributes of a function that only a superuser can have defined.
	superuserFunctionPattern = regexp.MustCompile(`^    LANGUAGE ((c|internal|pl\w+u)\b|.* LEAKPROOF\b)`)
)

// formatRestrictedSQL is FormatSQL for the administrator, who must not run the code of the object's owner.
func (e Entry) formatRestrictedSQL() string {
	fields := schemaAndOwnerPattern.FindStringSubmatch(e.Header)
	if fields == nil || !expressionTypePattern.MatchString(e.Header) || e.isSuperuserFunction() {
		return e.FormatSQL()
	}
	schema, owner := fields[1], fields[2]
	// These lines end an entry. The first needs a superuser, and the second is for the following entries.
	isTrailer := func(line string) bool {
		return strings.HasPrefix(line, "SET default_table_access_method = ") || strings.HasPrefix(line, "ALTER ") &&
			(strings.HasSuffix(line, " OWNER TO "+owner+";") || strings.HasSuffix(line, " OWNER TO "+postgres.QuoteIdentifier(owner)+";"))
	}
	definitionLength := len(e.Lines)
	for definitionLength > 0 && isTrailer(e.Lines[definitionLength-1]) {
		definitionLength--
	}
	definition := postgres.FormatOwnerDDL(owner, schema, strings.Join(e.Lines[:definitionLength], "\n"))
	return strings.Join(append([]string{definition + ";"}, e.Lines[definitionLength:]...), "\n")
}

func (e Entry) isSuperuserFunction() bool {
	index := slices.IndexFunc(e.Lines, func(line string) bool { return strings.HasPrefix(line, "    LANGUAGE ") })
	return index >= 0 && superuserFunctionPattern.MatchString(e.Lines[index])
}
