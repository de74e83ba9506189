package catalog

import (
	"fmt"
	"regexp"
	"strings"
)

// TableKey names the columns that stand for the shard key in one table, by position.
// It may be shorter than the key. Without Columns, all rows of the table are on one shard.
type TableKey struct {
	// Table is a SQL name, with or without a schema.
	Table   string   `json:"table"`
	Columns []string `json:"columns"`
}

// tableKeyPattern splits at the first equals sign outside quotes.
var tableKeyPattern = regexp.MustCompile(`(?s)^((?:"[^"]*"|[^"=])*)=(.*)$`)

// ParseTableKeys parses texts of the form TABLE=COLUMNS, where COLUMNS is empty or as for ParseKey.
func ParseTableKeys(texts []string) ([]TableKey, error) {
	var keys []TableKey
	for _, text := range texts {
		match := tableKeyPattern.FindStringSubmatch(text)
		if match == nil {
			return nil, fmt.Errorf("%q has no equals sign; write TABLE=COLUMNS", text)
		}
		key := TableKey{Table: match[1]}
		_, err := ParseQualifiedName(key.Table)
		if err == nil && strings.TrimSpace(match[2]) != "" {
			key.Columns, err = ParseKey(match[2])
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
