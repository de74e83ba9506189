package drift

import (
	"regexp"
	"slices"
	"strings"
)

// Parsing deparsed SQL changes it: an AND that starts another AND joins it, as does an OR, and the cast of an ARRAY moves to its elements.
// Both keep the meaning. So definitions that are equal after these two changes are equal, like an original and its restored copy.

var (
	// sourceBodyPattern starts the body of a function that PostgreSQL stores as text.
	sourceBodyPattern = regexp.MustCompile(`\$(function|procedure)`)
	arrayCastPattern  = regexp.MustCompile(`^(::(?:[\w."]+|character varying|double precision|bit varying|time(?:stamp)? with(?:out)? time zone)(?:\([\d,]+\))?)\[\]`)
)

// respellDefinition makes both changes in definition, which has the deparser's parentheses around each AND and OR.
func respellDefinition(definition string) string {
	if body := sourceBodyPattern.FindStringIndex(definition); body != nil {
		return respellDefinition(definition[:body[0]]) + definition[body[0]:]
	}
	var result strings.Builder
	for position := 0; position < len(definition); {
		end := findTokenEnd(definition, position)
		token := definition[position:end]
		if token[0] == '(' && len(token) > 1 {
			inner := flattenOperands(flattenOperands(respellDefinition(token[1:len(token)-1]), " AND "), " OR ")
			token = "(" + inner + ")"
			if cast := arrayCastPattern.FindStringSubmatch(definition[end:]); cast != nil && isFlatArray(inner) {
				elements := splitOperands(inner[len("ARRAY["):len(inner)-1], ", ")
				token, end = "ARRAY[("+strings.Join(elements, ")"+cast[1]+", (")+")"+cast[1]+"]", end+len(cast[0])
			}
		} else if token[0] == '[' && len(token) > 1 {
			token = "[" + respellDefinition(token[1:len(token)-1]) + "]"
		}
		result.WriteString(token)
		position = end
	}
	return result.String()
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
