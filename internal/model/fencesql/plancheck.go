package fencesql

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// The planner replaces these conditions with true, or raises the error of an object assertion. fence/objectdigest.sql defines them.

// FormatPlainTableCheck returns the condition that tableName, in SQL syntax, is no view and applies no policy.
func FormatPlainTableCheck(tableName string) string {
	return "pgrekey.check_plain_table(" + sqltext.QuoteLiteral(tableName) + ")"
}

// FormatColumnTypeCheck returns the condition that no column of tableName, in SQL syntax, has another type than in hashes,
// a result of catalog.Object.SelectColumnHashes.
func FormatColumnTypeCheck(tableName string, hashes []string) string {
	return "pgrekey.check_column_types(" + sqltext.QuoteLiteral(tableName) + ", " + sqltext.FormatTextArray(hashes) + ")"
}

// FormatDependency returns a true condition that makes DDL on tableName, in SQL syntax, invalidate the statement's plan.
func FormatDependency(tableName string) string {
	return sqltext.QuoteLiteral(tableName) + "::pg_catalog.regclass IS NOT NULL"
}

// FormatPolicyCheck returns the condition that the shard has digests, which must be those of tables that the statement names.
// It requires READ COMMITTED.
func FormatPolicyCheck(digests string) string {
	return "pgrekey.check_policies(" + sqltext.QuoteLiteral(digests) + ")"
}

// FormatRelationCheck returns a statement whose Bind fails unless the shard has digests, which must be those of relationNames, in SQL syntax.
// It needs no Execute. It requires READ COMMITTED, and a shard whose event trigger invalidates plans.
func FormatRelationCheck(digests string, relationNames []string) string {
	var relations strings.Builder
	for _, name := range relationNames {
		relations.WriteString(sqltext.QuoteLiteral(name) + "::pg_catalog.regclass, ")
	}
	return "SELECT WHERE pgrekey.check_relations(" + sqltext.QuoteLiteral(digests) + ", ARRAY[" + relations.String() + "'pgrekey.schema_state'::pg_catalog.regclass])"
}

// FormatTypeCodeCheck returns the condition that the shard has digests, which has typeCodeDigest and an empty digest for each of functionNames.
// fence/typecode.sql defines it. An attached shard also evaluates it in each execution, and requires READ COMMITTED.
func FormatTypeCodeCheck(typeCodeDigest, digests string, functionNames []string) string {
	return fmt.Sprintf("pgrekey.has_type_code(%s) OR pgrekey.check_type_code(%[1]s, %[3]s::pg_catalog.name[], pgrekey.plan_type_code_check(%[2]s, %[3]s::pg_catalog.name[]))",
		sqltext.QuoteLiteral(typeCodeDigest), sqltext.QuoteLiteral(digests), sqltext.FormatTextArray(functionNames))
}
