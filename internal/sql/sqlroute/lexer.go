package sqlroute

import "strings"

// tokenKind is as coarse as its users allow: the nesting limit, the search for
// a second statement, and the replacement of literals. The parser validates.
type tokenKind int

const (
	tokenEnd tokenKind = iota
	// tokenWord is a keyword or an unquoted identifier.
	tokenWord
	tokenNumber
	tokenParameter
	// tokenString is a terminated '...' without backslash escapes.
	tokenString
	tokenEscapeString
	// tokenQuoted is a quoted identifier, a dollar-quoted string or an unterminated token.
	tokenQuoted
	// tokenSymbol is one punctuation or operator character.
	tokenSymbol
)

type token struct {
	kind  tokenKind
	text  string
	start int
}

func (t token) isWord(words ...string) bool {
	for _, word := range words {
		if t.kind == tokenWord && len(t.text) == len(word) && strings.EqualFold(t.text, word) {
			return true
		}
	}
	return false
}

// isSymbol reports whether the token is one of the characters in symbols.
func (t token) isSymbol(symbols string) bool {
	return t.kind == tokenSymbol && strings.IndexByte(symbols, t.text[0]) >= 0
}

// lexer finds the same comment and string boundaries as PostgreSQL's scanner, without allocating.
type lexer struct {
	sql          string
	offset       int
	previousKind tokenKind
}

func (l *lexer) readToken() token {
	l.skipIgnoredText()
	start := l.offset
	kind, length := l.measureToken(l.sql[start:])
	l.offset, l.previousKind = start+length, kind
	return token{kind: kind, text: l.sql[start:l.offset], start: start}
}

// skipIgnoredText skips white space and terminated comments.
func (l *lexer) skipIgnoredText() {
	for l.offset < len(l.sql) {
		rest := l.sql[l.offset:]
		switch {
		case isSpace(rest[0]):
			l.offset++
		case strings.HasPrefix(rest, "--"):
			l.offset += measurePrefix(rest, func(character byte) bool { return character != '\n' && character != '\r' })
		case strings.HasPrefix(rest, "/*"):
			length := measureBlockComment(rest)
			if length < 0 {
				return
			}
			l.offset += length
		default:
			return
		}
	}
}

func (l *lexer) measureToken(rest string) (tokenKind, int) {
	switch {
	case rest == "":
		return tokenEnd, 0
	case strings.HasPrefix(rest, "/*"):
		return tokenQuoted, len(rest)
	case rest[0] == '\'' && l.previousKind == tokenEscapeString: // A continuation keeps the escape syntax.
		return measureQuoted(rest, 0, tokenEscapeString)
	case rest[0] == '\'':
		return measureQuoted(rest, 0, tokenString)
	case rest[0] == '"':
		return measureQuoted(rest, 0, tokenQuoted)
	case strings.HasPrefix(rest, "e'"), strings.HasPrefix(rest, "E'"):
		return measureQuoted(rest, 1, tokenEscapeString)
	case isDigit(rest[0]):
		return tokenNumber, measurePrefix(rest, func(character byte) bool { return isWordPart(character) || character == '.' })
	case isWordPart(rest[0]):
		return tokenWord, measurePrefix(rest, func(character byte) bool { return isWordPart(character) || character == '$' })
	case rest[0] == '$':
		return measureDollarToken(rest)
	}
	return tokenSymbol, 1
}

func measureQuoted(text string, quoteIndex int, kind tokenKind) (tokenKind, int) {
	quote := text[quoteIndex]
	for index := quoteIndex + 1; index < len(text); index++ {
		switch {
		case text[index] == '\\' && kind == tokenEscapeString:
			index++
		case text[index] != quote:
		case index+1 < len(text) && text[index+1] == quote:
			index++
		default:
			return kind, index + 1
		}
	}
	return tokenQuoted, len(text)
}

func measureDollarToken(text string) (tokenKind, int) {
	if digitCount := measurePrefix(text[1:], isDigit); digitCount > 0 {
		return tokenParameter, 1 + digitCount
	}
	tagEnd := 1 + measurePrefix(text[1:], isWordPart)
	if !strings.HasPrefix(text[tagEnd:], "$") {
		return tokenSymbol, 1
	}
	_, after, _ := strings.Cut(text[tagEnd+1:], text[:tagEnd+1])
	return tokenQuoted, len(text) - len(after)
}

// measureBlockComment returns the length of the possibly nested comment at the start of text, or -1.
func measureBlockComment(text string) int {
	depth := 0
	for index := 0; index+1 < len(text); index++ {
		switch text[index : index+2] {
		case "/*":
			depth++
			index++
		case "*/":
			depth--
			index++
			if depth == 0 {
				return index + 1
			}
		}
	}
	return -1
}

func measurePrefix(text string, isIncluded func(byte) bool) int {
	length := 0
	for length < len(text) && isIncluded(text[length]) {
		length++
	}
	return length
}

func isSpace(character byte) bool { return character == ' ' || '\t' <= character && character <= '\r' }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordPart(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || isDigit(character) || character == '_' || character >= 0x80
}
