package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const (
	// HintSetting is the run-time parameter that holds the hint of a transaction.
	HintSetting = "pgrekey.hint"
	// hintCommentPrefix starts the text of a comment that is a hint.
	hintCommentPrefix = "pgrekey:"
	// maxHintColumnCount is enough for two keys and some indexed columns.
	maxHintColumnCount = 16
)

// Hint is a list of equalities. It is empty or nil if there is no hint.
type Hint []HintValue

// HintValue says that Column equals the value with the input text Text.
type HintValue struct{ Column, Text string }

// ParseHint parses a list such as `tenant_id=3, "Region"='eu west'`. Empty text has no values.
func ParseHint(text string) (Hint, error) {
	hint, err := parseHint(text)
	if err != nil {
		return nil, err
	}
	return hint, nil
}

func parseHint(text string) (hint Hint, err *Error) {
	if err := checkText(text); err != nil {
		return nil, err
	}
	for rest := strings.Trim(text, whiteSpace); rest != ""; {
		var value HintValue
		var problem string
		switch value, rest, problem = cutHintValue(rest); {
		case problem != "":
		case len(hint) == maxHintColumnCount:
			problem = fmt.Sprintf("it has more than %d columns", maxHintColumnCount)
		case slices.ContainsFunc(hint, func(earlier HintValue) bool { return earlier.Column == value.Column }):
			problem = fmt.Sprintf("it has column %q twice", value.Column)
		}
		if problem != "" {
			return nil, &Error{
				Code: codeSyntaxError, Message: fmt.Sprintf("routing hint %.200q is invalid: %s", text, problem),
				Hint: "Write column=value, separated by commas. Put a value that has a space, a comma or a quote in single quotes.",
			}
		}
		hint = append(hint, value)
	}
	return hint, nil
}

// cutHintValue removes one equality and its comma from the start of text.
func cutHintValue(text string) (value HintValue, rest, problem string) {
	_, nameLength := new(lexer).measureToken(text)
	parts, err := catalog.ParseQualifiedName(text[:nameLength])
	if err != nil || len(parts) != 1 {
		return value, "", fmt.Sprintf("expected a column name at %.40q", text)
	}
	value.Column = parts[0]
	rest, hasEquals := strings.CutPrefix(strings.TrimLeft(text[nameLength:], whiteSpace), "=")
	if !hasEquals {
		return value, "", fmt.Sprintf("expected = after column %q", value.Column)
	}
	rest = strings.TrimLeft(rest, whiteSpace)
	kind, length := new(lexer).measureToken(rest)
	if kind == tokenString {
		value.Text = strings.ReplaceAll(rest[1:length-1], "''", "'")
	} else {
		length = measurePrefix(rest, func(character byte) bool { return !isSpace(character) && strings.IndexByte(`,'"=;$()`, character) < 0 })
		// An application that formats a missing value must not get the rows whose key is the text "null".
		if value.Text = rest[:length]; length == 0 || strings.EqualFold(value.Text, "null") {
			return value, "", fmt.Sprintf("column %q needs a constant other than NULL", value.Column)
		}
	}
	rest, hasComma := strings.CutPrefix(strings.TrimLeft(rest[length:], whiteSpace), ",")
	if rest = strings.TrimLeft(rest, whiteSpace); hasComma == (rest == "") {
		return value, "", fmt.Sprintf("expected the end, or a comma and another column, after the value of column %q", value.Column)
	}
	return value, rest, ""
}

// cutHintComments returns sql with a space for each comment that is a hint, and the texts of those hints.
func cutHintComments(sql string) (remainingSQL string, hintTexts []string) {
	if !strings.Contains(sql, hintCommentPrefix) {
		return sql, nil
	}
	var remaining strings.Builder
	copiedLength := 0
	for tokens := (lexer{sql: sql}); tokens.offset < len(sql); {
		start := tokens.offset
		// Only white space and terminated comments precede a token.
		for end := tokens.readToken().start; start < end; {
			length, text := measureIgnoredText(sql[start:end])
			if hintText, isHint := strings.CutPrefix(strings.TrimLeft(text, whiteSpace), hintCommentPrefix); isHint {
				remaining.WriteString(sql[copiedLength:start] + " ")
				hintTexts, copiedLength = append(hintTexts, hintText), start+length
			}
			start += length
		}
	}
	return remaining.String() + sql[copiedLength:], hintTexts
}

// measureIgnoredText returns the length of the space or the terminated comment at the start of text, and the comment's text.
func measureIgnoredText(text string) (length int, comment string) {
	switch text[0] {
	case '-':
		length = measurePrefix(text, func(character byte) bool { return character != '\n' && character != '\r' })
		return length, text[2:length]
	case '/':
		length = measureBlockComment(text)
		return length, text[2 : length-2]
	}
	return 1, ""
}

// parseHintSetting returns the value of a statement SET LOCAL pgrekey.hint = '...'. It spares
// the parser and the plan cache a statement whose text differs in every transaction.
func parseHintSetting(sql string) (value string, isHintSetting bool) {
	tokens := lexer{sql: sql}
	if !tokens.readToken().isWord("set") || !tokens.readToken().isWord("local") ||
		!tokens.readToken().isWord("pgrekey") || !tokens.readToken().isSymbol(".") || !tokens.readToken().isWord("hint") {
		return "", false
	}
	operator, constant, next := tokens.readToken(), tokens.readToken(), tokens.readToken()
	if next.isSymbol(";") {
		next = tokens.readToken()
	}
	if !operator.isSymbol("=") && !operator.isWord("to") || constant.kind != tokenString || next.kind != tokenEnd {
		return "", false
	}
	text, _ := literal(constant.text).getDatum()
	return string(text.text), true
}
