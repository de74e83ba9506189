package postgres

import (
	"regexp"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// implicitOperatorPattern matches the deparsed forms that look up a comparison operator in search_path, and cannot qualify it.
var implicitOperatorPattern = regexp.MustCompile(`(?s)DISTINCT FROM|NULLIF\(|\bCASE \S|\bJOIN\b.* USING \(|\bROW\(|\) IN \( SELECT`)

// OperatorSchemasQuery selects the OIDs of the schemas that have an operator =, and can follow pg_catalog in search_path
// without letting a role intercept a call: only a superuser's members of extensions overload built-in names there.
const OperatorSchemasQuery = `SELECT oprnamespace FROM pg_operator WHERE oprname = '=' AND oprnamespace <> 'pg_catalog'::regnamespace
    EXCEPT SELECT schema_oid FROM (
        SELECT tableoid, oid, oprnamespace, oprowner FROM pg_operator
        WHERE oid >= 16384 AND oprname IN (SELECT oprname FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace)
        UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
        WHERE oid >= 16384 AND proname IN (SELECT proname FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace)
    ) AS overload (class_oid, object_oid, schema_oid, owner_oid)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e'))
        OR owner_oid NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)`

// operatorPathTemplate keeps the search_path of a managed server's superuser, because a role could add an overload after the query.
const operatorPathTemplate = `DECLARE
    previous_path CONSTANT text := current_setting('search_path');
BEGIN
    IF NOT :has_restricted_role THEN
        PERFORM set_config('search_path', concat_ws(', ', previous_path, string_agg(oprnamespace::regnamespace::text, ', ')), true)
        FROM (` + OperatorSchemasQuery + `) AS operator_schema;
    END IF;
    EXECUTE :sql;
    PERFORM pg_catalog.set_config('search_path', previous_path, true);
END`

// HasImplicitOperator reports whether the meaning of sql, which PostgreSQL has deparsed, can depend on search_path.
func HasImplicitOperator(sql string) bool { return implicitOperatorPattern.MatchString(sql) }

// addOperatorSchemas returns a statement that runs sql so that its implicit operators resolve to those of extensions.
func addOperatorSchemas(sql string) string {
	if !HasImplicitOperator(sql) {
		return sql
	}
	return formatRestrictedBlock(operatorPathTemplate, ":sql", sqltext.QuoteLiteral(sql))
}
