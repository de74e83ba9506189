// Package sqltext quotes the identifiers and literals of SQL text.
package sqltext

import "strings"

// Identifier has the parts of a qualified name. It is pgx.Identifier for the packages that must not depend on a connection API.
type Identifier []string

// Sanitize returns the quoted name, without NUL bytes.
func (i Identifier) Sanitize() string {
	parts := make([]string, len(i))
	for index, part := range i {
		parts[index] = QuoteIdentifier(part)
	}
	return strings.Join(parts, ".")
}
