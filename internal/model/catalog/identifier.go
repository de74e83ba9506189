package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// maxIdentifierBytes is NAMEDATALEN - 1. PostgreSQL truncates a longer identifier.
const maxIdentifierBytes = 63

// identifierPattern matches one quoted (group 1) or unquoted (group 2) identifier and the white space around it.
var identifierPattern = regexp.MustCompile(`^\s*(?:"((?:[^"\x00]|"")+)"|([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*))\s*`)

// ParseKey returns the column names of a shard key such as `tenant_id, "AccountID"`.
// The names follow SQL's identifier rules, and the list may be in parentheses.
func ParseKey(text string) ([]string, error) {
	list := strings.TrimSpace(text)
	if strings.HasPrefix(list, "(") && strings.HasSuffix(list, ")") {
		list = list[1 : len(list)-1]
	}
	columns, err := parseIdentifiers(list, ",")
	if err != nil {
		return nil, fmt.Errorf("key %q is not a comma-separated list of column names: %w", text, err)
	}
	return columns, ValidateKey(columns)
}

// ValidateKey returns an error unless columns has 1 to keyspace.MaxKeyLength distinct names.
func ValidateKey(columns []string) error {
	if len(columns) == 0 || len(columns) > keyspace.MaxKeyLength {
		return fmt.Errorf("the key has %d columns; it must have 1 to %d", len(columns), keyspace.MaxKeyLength)
	}
	for index, column := range columns {
		if slices.Contains(columns[:index], column) {
			return fmt.Errorf("the key contains column %q twice; name each column once", column)
		}
	}
	return nil
}

// ParseQualifiedName returns the parts of a period-separated SQL name such as `billing."Invoices"`.
func ParseQualifiedName(text string) ([]string, error) {
	parts, err := parseIdentifiers(text, ".")
	if err != nil {
		return nil, fmt.Errorf("%q is not a SQL name: %w", text, err)
	}
	return parts, nil
}

func parseIdentifiers(text, separator string) ([]string, error) {
	if !utf8.ValidString(text) {
		return nil, fmt.Errorf("%q is not valid UTF-8", text)
	}
	var identifiers []string
	for {
		match := identifierPattern.FindStringSubmatch(text)
		if match == nil {
			return nil, fmt.Errorf("expected an identifier at %q", text)
		}
		// Exactly one of the two groups is not empty.
		identifier := strings.ReplaceAll(match[1], `""`, `"`) + strings.Map(convertASCIIToLower, match[2])
		identifiers = append(identifiers, strings.ToValidUTF8(identifier[:min(len(identifier), maxIdentifierBytes)], ""))
		text = text[len(match[0]):]
		if text == "" {
			return identifiers, nil
		}
		if !strings.HasPrefix(text, separator) {
			return nil, fmt.Errorf("expected %q at %q", separator, text)
		}
		text = text[len(separator):]
	}
}

// convertASCIIToLower folds case as PostgreSQL does in a UTF-8 database: only for ASCII letters.
func convertASCIIToLower(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
