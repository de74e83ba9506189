package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// relativeWordPattern matches anywhere in a constant, because such a word can be a part of a range, an array, a row or a timestamp.
var relativeWordPattern = regexp.MustCompile(`(?i)[^a-z](?:now|today|tomorrow|yesterday)[^a-z]`)

// HasRelativeTimeConstant reports whether sql can have a constant such as 'now', which PostgreSQL evaluates once, at Parse.
// A match in a quoted identifier or in any other text costs only the reuse of the prepared statement.
func HasRelativeTimeConstant(sql string) bool {
	lowerCaseSQL := strings.ToLower(sql)
	if !slices.ContainsFunc([]string{"now", "day", "tomorrow"}, func(word string) bool { return strings.Contains(lowerCaseSQL, word) }) {
		return false
	}
	for tokens := (lexer{sql: sql}); ; {
		switch current := tokens.readToken(); current.kind {
		case tokenEnd:
			return false
		case tokenString, tokenEscapeString, tokenQuoted:
			if relativeWordPattern.MatchString(current.text) {
				return true
			}
		default:
		}
	}
}
