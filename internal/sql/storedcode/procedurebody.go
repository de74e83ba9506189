package storedcode

import (
	"encoding/json"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The library's PL/pgSQL parser has no catalog. It takes every type but record for a scalar, and so rejects an assignment to a
// field. Its output also omits aliases and the defaults of records. So this file extracts the declarations, and simplifies them.

// jsonNode is an object in the output of the PL/pgSQL parser, which omits the fields that are zero.
type jsonNode = map[string]any

// procedureBody is a parsed PL/pgSQL function.
type procedureBody struct {
	Datums       []jsonNode `json:"datums"`
	Action       jsonNode   `json:"action"`
	declarations []declaration
}

// declaration declares a variable other than a cursor.
type declaration struct {
	name, typeName, defaultSQL string
	// aliasedName is the last part of the name after ALIAS FOR.
	aliasedName string
}

// parseProcedureBody parses the source of function.
func parseProcedureBody(function *catalog.Function, source string) (*procedureBody, error) {
	source = encloseReturnedVariables(replaceWrappers(source))
	tokens := scanTokens(source)
	isQualifier := map[string]bool{}
	for index := 1; index < len(tokens); index++ {
		if tokens[index].text == "." {
			isQualifier[tokens[index-1].name] = true
		}
	}
	source, declarations := simplifyDeclarations(source, tokens, isQualifier)
	output, err := pg.ParsePlPgSqlToJSON(formatHeader(function, isQualifier) + sqltext.QuoteLiteral(source))
	if err != nil {
		return nil, err
	}
	var functions [1]struct {
		Body procedureBody `json:"PLpgSQL_function"`
	}
	if err := json.Unmarshal([]byte(output), &functions); err != nil {
		return nil, fmt.Errorf("decode the parse tree: %w", err)
	}
	functions[0].Body.declarations = declarations
	return &functions[0].Body, nil
}

// encloseReturnedVariables makes the variable of each RETURN NEXT an expression, without which the parser's output omits it.
func encloseReturnedVariables(source string) string {
	tokens := scanTokens(source)
	for index := len(tokens) - 1; index >= 2; index-- {
		if tokens[index-2].text == "return" && tokens[index-1].text == "next" && tokens[index].text != ";" {
			end := index + findToken(tokens[index:], ";")
			source = source[:tokens[index].start] + "(" + getSource(source, tokens[index:end]) + ")" + source[tokens[end-1].end:]
		}
	}
	return source
}

// formatHeader returns a CREATE FUNCTION without its source.
func formatHeader(function *catalog.Function, isQualifier map[string]bool) string {
	var parameters []string
	for _, parameter := range listParameters(function) {
		mode, typeName := "", "text"
		if isOutput(parameter) {
			mode = "OUT "
		}
		if isQualifier[parameter.Name] {
			typeName = "any_schema.any_row"
		}
		parameters = append(parameters, mode+sqltext.QuoteIdentifier(parameter.Name)+" "+typeName)
	}
	resultType := "text"
	if function.IsTrigger {
		resultType = "trigger"
	} else if function.ReturnsSet {
		resultType = "SETOF text"
	}
	return "CREATE FUNCTION " + sqltext.QuoteIdentifier(function.Name) + "(" + strings.Join(parameters, ", ") + ") RETURNS " + resultType +
		" LANGUAGE plpgsql AS "
}

// simplifyDeclarations returns source without defaults, and with the type record for each variable that precedes a dot.
func simplifyDeclarations(source string, tokens []token, isQualifier map[string]bool) (string, []declaration) {
	var simplified strings.Builder
	var declarations []declaration
	copiedLength, isInSection := 0, false
	for index := 0; index < len(tokens); index++ {
		if text := tokens[index].text; text == "declare" || text == "begin" {
			isInSection = text == "declare" && (index == 0 || tokens[index-1].text != "." && tokens[index-1].text != "as")
			continue
		} else if !isInSection {
			continue
		}
		parts := tokens[index : index+findToken(tokens[index:], ";")]
		index += len(parts)
		if len(parts) < 2 || findToken(parts[1:], "cursor") < findToken(parts[1:], "for", "is") {
			continue
		}
		declared := parseDeclaration(source, parts)
		if declarations = append(declarations, declared); declared.aliasedName != "" {
			continue
		}
		if isQualifier[declared.name] {
			declared.typeName = recordTypeName
		}
		simplified.WriteString(source[copiedLength:parts[0].end] + " " + declared.typeName)
		copiedLength = parts[len(parts)-1].end
	}
	return simplified.String() + source[copiedLength:], declarations
}

// parseDeclaration takes "name ALIAS FOR other" or "name [CONSTANT] type [NOT NULL] [{DEFAULT | := | =} expression]".
func parseDeclaration(source string, parts []token) declaration {
	declared := declaration{name: parts[0].name}
	switch parts = parts[1:]; parts[0].text {
	case "alias":
		declared.aliasedName = parts[len(parts)-1].name
		return declared
	case "constant":
		parts = parts[1:]
	}
	defaultIndex := findToken(parts, "default", ":=", "=")
	declared.typeName = getSource(source, parts[:min(defaultIndex, findToken(parts, "not"))])
	declared.defaultSQL = getSource(source, parts[min(defaultIndex+1, len(parts)):])
	return declared
}
