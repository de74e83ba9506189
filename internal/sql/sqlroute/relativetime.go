package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// relativeWordPattern matches anywhere in a constant, because such a word can be a part of a range, an array, a row or a timestamp.
var relativeWordPattern = regexp.MustCompile(`(?i)[^a-z](?:now|today|tomorrow|yesterday)[^a-z]`)

// HasRelativeTimeConstant reports whether sql can have a constant such as 'now', which PostgreSQL evaluates once, at Parse.
// That includes every constant whose text is not its value. A false match costs only the reuse of the prepared statement.
func HasRelativeTimeConstant(sql string) bool {
	tokens := lexer{sql: sql}
	for previous, current := (token{}), tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		if !isQuotedToken(current) {
			continue
		}
		hasEscapes := current.kind == tokenEscapeString && strings.Contains(current.text, `\`) || previous.isSymbol("&")
		isContinuation := previous.kind == tokenString || previous.kind == tokenEscapeString
		if hasEscapes || isContinuation || hasRelativeWord(current.text) {
			return true
		}
	}
	return false
}

func isQuotedToken(t token) bool {
	return t.kind == tokenString || t.kind == tokenEscapeString || t.kind == tokenQuoted
}

func hasRelativeWord(text string) bool {
	lowerCaseText := strings.ToLower(text) // The pattern is too slow for every long constant.
	return slices.ContainsFunc([]string{"now", "day", "tomorrow"}, func(word string) bool { return strings.Contains(lowerCaseText, word) }) &&
		relativeWordPattern.MatchString(text)
}
