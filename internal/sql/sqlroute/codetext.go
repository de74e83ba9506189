package sqlroute

import (
	"regexp"
	"strings"
)

// maxDynamicDepth bounds the nesting of strings that normalizeCode reads as SQL.
const maxDynamicDepth = 3

var plainStringPattern = regexp.MustCompile(`^[\w./-]*$`)

// normalizeCode returns the tokens of sql in lower case, each between spaces, for patterns to match. A qualified name is one
// token, without pg_catalog. A string that is not one word is '?'. If sql has EXECUTE, the tokens of each string follow at the end.
func normalizeCode(sql string) string {
	var text strings.Builder
	appendNormalizedCode(&text, ";"+maskTimeWrappers(sql), 0)
	return text.String()
}

func appendNormalizedCode(text *strings.Builder, sql string, depth int) {
	var previous token
	var fragments []string
	tokens := lexer{sql: sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		word := strings.ToLower(current.text)
		if following := tokens; strings.Trim(word, `"`) == "pg_catalog" && following.readToken().isSymbol(".") {
			tokens = following
			continue
		}
		if content, isString := unquoteString(current); isString {
			if word = "'" + normalizeQuoted(content) + "'"; previous.isWord("execute", "do") || previous.isSymbol("(=") {
				content = ";" + content // Any other string continues a statement.
			}
			fragments = append(fragments, content)
		} else if word[0] == '"' {
			word = normalizeQuoted(strings.Trim(word, `"`))
		}
		if !current.isSymbol(".") && !previous.isSymbol(".") {
			text.WriteByte(' ')
		}
		text.WriteString(word)
		previous = current
	}
	text.WriteString(" ; ? ")
	if depth < maxDynamicDepth && (containsWord(sql, "execute") || anonymousBlockPattern.MatchString(sql)) {
		for _, fragment := range fragments {
			appendNormalizedCode(text, fragment, depth+1)
		}
	}
}

var anonymousBlockPattern = regexp.MustCompile(`(?i)\bdo\s*['$]`)

func normalizeQuoted(content string) string {
	if plainStringPattern.MatchString(content) {
		return strings.ToLower(content)
	}
	return "?"
}

// unquoteString returns the content of a string constant. It leaves backslash escapes as they are.
func unquoteString(constant token) (content string, isString bool) {
	text := constant.text
	switch {
	case constant.kind == tokenString, constant.kind == tokenEscapeString:
		return strings.ReplaceAll(text[strings.IndexByte(text, '\'')+1:len(text)-1], "''", "'"), true
	case constant.kind == tokenQuoted && text[0] == '$':
		tag := text[:strings.IndexByte(text[1:], '$')+2]
		return strings.TrimSuffix(text[len(tag):], tag), true
	}
	return "", false
}
