package storedcode

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// token is a token of PostgreSQL's scanner.
type token struct {
	// name is the identifier that the token can stand for. text equals it, unless the token is quoted or no word.
	text, name string
	// start and end are byte offsets.
	start, end int
	// depth counts the enclosing parentheses and brackets.
	depth int
}

// scanTokens omits comments. It returns nothing for invalid SQL, which the parser then reports.
func scanTokens(sql string) (tokens []token) {
	scanned, _ := pg.Scan(sql)
	depth := 0
	for _, next := range scanned.GetTokens() {
		if next.Token == pg.Token_SQL_COMMENT || next.Token == pg.Token_C_COMMENT {
			continue
		}
		text := sql[next.Start:next.End]
		if text == ")" || text == "]" {
			depth--
		}
		current := token{text: text, name: text, start: int(next.Start), end: int(next.End), depth: depth}
		if text == "(" || text == "[" {
			depth++
		}
		if parts, err := catalog.ParseQualifiedName(text); err == nil {
			if current.name = parts[0]; text[0] != '"' {
				current.text = current.name
			}
		}
		tokens = append(tokens, current)
	}
	return tokens
}

// findToken returns the index of the first of texts outside parentheses, or len(tokens).
func findToken(tokens []token, texts ...string) int {
	if index := slices.IndexFunc(tokens, func(current token) bool { return current.depth == 0 && slices.Contains(texts, current.text) }); index >= 0 {
		return index
	}
	return len(tokens)
}

// getSource returns the part of sql that tokens span.
func getSource(sql string, tokens []token) string {
	if len(tokens) == 0 {
		return ""
	}
	return sql[tokens[0].start:tokens[len(tokens)-1].end]
}
