package sqltext

import "strings"

// QuoteIdentifier returns name as a quoted SQL identifier.
func QuoteIdentifier(name string) string {
	return `"` + strings.ReplaceAll(strings.ReplaceAll(name, "\x00", ""), `"`, `""`) + `"`
}

var literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteLiteral returns text as a SQL string constant, whatever standard_conforming_strings is.
func QuoteLiteral(text string) string {
	return "E'" + literalEscaper.Replace(text) + "'"
}

// FormatColumnList returns the quoted names, each preceded by qualifier, separated by commas.
func FormatColumnList(qualifier string, names []string) string {
	columns := make([]string, len(names))
	for index, name := range names {
		columns[index] = qualifier + QuoteIdentifier(name)
	}
	return strings.Join(columns, ", ")
}

// FormatTextArray returns an SQL expression of type text[] whose elements are texts.
func FormatTextArray(texts []string) string {
	literals := make([]string, len(texts))
	for index, text := range texts {
		literals[index] = QuoteLiteral(text)
	}
	return "ARRAY[" + strings.Join(literals, ", ") + "]::text[]"
}
