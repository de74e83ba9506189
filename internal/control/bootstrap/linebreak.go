package bootstrap

import (
	"fmt"
	"regexp"
	"strings"
)

// If every line of a file ends with CR LF, nothing shows whether a line break inside a value was CR LF in
// the database, or LF before an editor or Git converted the file. Such a file loads only if no value has one.

var (
	// scriptTokenPattern matches a comment, a meta-command, quoted text, a word, the tag of a dollar quote or a semicolon.
	scriptTokenPattern = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/|\\[^\n]*|[eE]'(?:[^'\\]|\\.|'')*'|(?:'[^']*')+|"[^"]*"|` +
		`[\pL_][\pL\d_$]*|\$(?:[\pL_][\pL\d_]*)?\$|;`)
	// These patterns match the preceding words of a statement, each in lower case and followed by a space.
	bodyPositionPattern = regexp.MustCompile(`^(do |create (or replace )?(function|procedure) (.* )?as $)`)
	nonValuePattern     = regexp.MustCompile(`^comment on |(^| )(raise|execute) `)
	copyPattern         = regexp.MustCompile(`^copy .* from stdin `)
	// statementTextPattern matches a string that is dynamic SQL.
	statementTextPattern = regexp.MustCompile(`(?is)^\s*(select\s.*\bfrom|insert\s+into|update\s.*\bset|delete\s+from|` +
		`(create|alter)\s+(unique\s+)?(table|index|view|trigger|or\s+replace))\s`)
)

// checkLineBreaks takes the text of a file after the replacement of each CR LF.
func checkLineBreaks(sql string) error {
	if offset := findValueWithLineBreak(sql, false); offset >= 0 {
		return fmt.Errorf("its lines end with CR LF, so the line break in the value on line %d can mean CR LF or LF; "+
			`convert the file to LF, for example with dos2unix, and write E'\r\n' where a value needs CR LF`, 1+strings.Count(sql[:offset], "\n"))
	}
	return nil
}

// findValueWithLineBreak returns the offset of the first such value in sql, or -1. isBody is true for the body of a function.
func findValueWithLineBreak(sql string, isBody bool) int {
	var words strings.Builder
	for end := 0; ; {
		match := scriptTokenPattern.FindStringIndex(sql[end:])
		if match == nil {
			return -1
		}
		start := end + match[0]
		end += match[1]
		token, content := sql[start:end], ""
		switch {
		case token == ";":
			if copyPattern.MatchString(words.String()) {
				rows, _, _ := strings.Cut(sql[end:], "\n\\.\n")
				if offset := findUnclosedQuote(rows); offset >= 0 && strings.Contains(words.String(), " csv ") {
					return end + offset
				}
				end += len(rows)
			}
			words.Reset()
		case strings.ContainsAny(token[:1], `-/\`):
		case token[0] == '$':
			content, _, _ = strings.Cut(sql[end:], token)
			start, end = end, min(len(sql), end+len(content)+len(token))
		case strings.HasSuffix(token, "'"):
			content = strings.ReplaceAll(token[strings.IndexByte(token, '\'')+1:len(token)-1], "''", "'")
		default:
			content = token
			words.WriteString(strings.ToLower(token) + " ")
		}
		if offset := findLineBreakInToken(content, words.String(), isBody); offset >= 0 {
			return start + offset
		}
	}
}

// findLineBreakInToken is findValueWithLineBreak for the content of one token, which follows words in its statement.
func findLineBreakInToken(content, words string, isBody bool) int {
	switch {
	case !strings.Contains(content, "\n"):
		return -1
	case bodyPositionPattern.MatchString(words), isBody && statementTextPattern.MatchString(content):
		return findValueWithLineBreak(content, true)
	case nonValuePattern.MatchString(words) && !strings.HasPrefix(words, "create "):
		return -1
	}
	return 0
}

// findUnclosedQuote returns the offset of the first line of rows that ends inside double quotes, or -1.
func findUnclosedQuote(rows string) int {
	offset := 0
	for line := range strings.Lines(rows) {
		if strings.Count(line, `"`)%2 == 1 {
			return offset
		}
		offset += len(line)
	}
	return -1
}
