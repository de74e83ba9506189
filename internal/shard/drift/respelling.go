package drift

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// Parsing deparsed SQL changes it: an AND that starts another AND joins it, as does an OR, the cast of an ARRAY moves to its elements,
// and an unnamed constant gets the name of its type. Each keeps the meaning.
// So definitions that are equal after these changes are equal, like an original and its restored copy.

var (
	// sourceBodyPattern starts the body of a function that PostgreSQL stores as text.
	sourceBodyPattern = regexp.MustCompile(`\$(function|procedure)`)
	arrayCastPattern  = regexp.MustCompile(`^(::(?:[\w."]+|character varying|double precision|bit varying|time(?:stamp)? with(?:out)? time zone)(?:\([\d,]+\))?)\[\]`)
	// aliasedCastPattern has the cast, its type's name, the rest of that after modifiers, and the alias.
	aliasedCastPattern = regexp.MustCompile(`^(::(?:\w+\.)?"*(\w+(?: varying| precision)?)"*(?:\([\d,]+\))?( with(?:out)? time zone)?(?:\[\])?) AS "*(\w+)"*(?:[\s,;)]|$)`)
	// internalTypeNames has pg_type.typname where that differs from the deparser's name.
	internalTypeNames = map[string]string{
		"smallint": "int2", "integer": "int4", "bigint": "int8", "real": "float4", "double precision": "float8", "boolean": "bool",
		"character": "bpchar", "character varying": "varchar", "bit varying": "varbit", "time without time zone": "time",
		"time with time zone": "timetz", "timestamp without time zone": "timestamp", "timestamp with time zone": "timestamptz",
	}
)

// respellDefinition makes those changes in definition, which has the deparser's parentheses around each AND and OR.
func respellDefinition(definition string) string {
	if body := sourceBodyPattern.FindStringIndex(definition); body != nil {
		return respellDefinition(definition[:body[0]]) + definition[body[0]:]
	}
	var result strings.Builder
	for position := 0; position < len(definition); {
		end := findTokenEnd(definition, position)
		token := definition[position:end]
		switch {
		case token[0] == '(' && len(token) > 1:
			inner := flattenOperands(flattenOperands(respellDefinition(token[1:len(token)-1]), " AND "), " OR ")
			token = "(" + inner + ")"
			if cast := arrayCastPattern.FindStringSubmatch(definition[end:]); cast != nil && isFlatArray(inner) {
				elements := splitOperands(inner[len("ARRAY["):len(inner)-1], ", ")
				token, end = "ARRAY[("+strings.Join(elements, ")"+cast[1]+", (")+")"+cast[1]+"]", end+len(cast[0])
			}
		case token[0] == '[' && len(token) > 1:
			token = "[" + respellDefinition(token[1:len(token)-1]) + "]"
		case token == ":":
			if cast, length := cutDefaultAlias(definition[position:]); length > 0 {
				token, end = cast, position+length
			}
		}
		result.WriteString(token)
		position = end
	}
	return result.String()
}

// cutDefaultAlias returns the cast that starts text, and its length with its alias. length is 0 unless that is the name of its type.
func cutDefaultAlias(text string) (cast string, length int) {
	match := aliasedCastPattern.FindStringSubmatch(text)
	if match == nil || match[4] != cmp.Or(internalTypeNames[match[2]+match[3]], match[2]) {
		return "", 0
	}
	return match[1], len(strings.TrimRight(match[0], " \t\n,;)"))
}

// findTokenEnd returns the end of the string constant or the bracketed text that starts at start, or else start + 1.
func findTokenEnd(text string, start int) int {
	depth, isInString := 0, false
	for position := start; position < len(text); position++ {
		switch character := text[position]; {
		case character == '\'':
			isInString = !isInString
		case isInString:
		case character == '(', character == '[':
			depth++
		case character == ')', character == ']':
			depth--
		}
		if depth <= 0 && !isInString {
			return position + 1
		}
	}
	return start + 1
}

// splitOperands splits text at each separator outside brackets and string constants.
func splitOperands(text, separator string) (operands []string) {
	start := 0
	for position := 0; position < len(text); {
		if strings.HasPrefix(text[position:], separator) {
			operands = append(operands, text[start:position])
			position += len(separator)
			start = position
		} else {
			position = findTokenEnd(text, position)
		}
	}
	return append(operands, text[start:])
}

// flattenOperands removes the parentheses of each operand of operator that has the same operator.
func flattenOperands(text, operator string) string {
	operands := splitOperands(text, operator)
	for index, operand := range operands {
		if len(operands) > 1 && len(operand) > 1 && operand[0] == '(' && findTokenEnd(operand, 0) == len(operand) {
			if inner := operand[1 : len(operand)-1]; len(splitOperands(inner, operator)) > 1 {
				operands[index] = inner
			}
		}
	}
	return strings.Join(operands, operator)
}

func isFlatArray(text string) bool {
	const keyword = "ARRAY"
	return strings.HasPrefix(text, keyword+"[") && findTokenEnd(text, len(keyword)) == len(text) && len(text) > len(keyword+"[]") &&
		!slices.ContainsFunc(splitOperands(text[len(keyword)+1:len(text)-1], ", "), func(element string) bool { return strings.HasPrefix(element, keyword) })
}
