package fencesql

import "github.com/pgrekey/pgrekey/internal/base/sqltext"

// The planner replaces these conditions with true, or raises the error of an object assertion. fence/objectdigest.sql defines them.

// FormatPlainTableCheck returns the condition that tableName, in SQL syntax, is no view and applies no policy.
func FormatPlainTableCheck(tableName string) string {
	return "pgrekey.check_plain_table(" + sqltext.QuoteLiteral(tableName) + ")"
}

// FormatPolicyCheck returns the condition that the shard has digests, which must be those of tables that the statement names.
// It requires READ COMMITTED.
func FormatPolicyCheck(digests string) string {
	return "pgrekey.check_policies(" + sqltext.QuoteLiteral(digests) + ")"
}
