package postgres

import (
	"regexp"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// implicitOperatorPattern matches the deparsed forms that look up a comparison operator in search_path, and cannot qualify it.
var implicitOperatorPattern = regexp.MustCompile(`(?s)DISTINCT FROM|NULLIF\(|\bCASE \S|\bJOIN\b.* USING \(|\bROW\(|\) IN \( SELECT`)

// OverloadsQuery selects the overloads by which a role could intercept a built-in in deparsed SQL that contains call_text, if schema_oid
// followed pg_catalog in search_path. Such SQL casts each argument to its declared type, so only a function with a pseudo-type can lose.
const OverloadsQuery = `SELECT schema_oid, call_text, pg_describe_object(class_oid, object_oid, 0) AS description FROM (
        SELECT tableoid, oid, oprnamespace, oprowner, CASE oprname WHEN '=' THEN '' ELSE oprname || ' ' END FROM pg_operator
        WHERE oid >= 16384 AND oprname IN (SELECT oprname FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace)
        UNION ALL SELECT tableoid, oid, pronamespace, proowner, quote_ident(proname) || '(' FROM pg_proc
        WHERE oid >= 16384 AND proname IN (SELECT proname FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
            AND proargtypes::oid[] && ARRAY(SELECT oid FROM pg_type WHERE typtype = 'p'))
    ) AS overload (class_oid, object_oid, schema_oid, owner_oid, call_text)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e'))
        OR owner_oid NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)`

// operatorPathTemplate keeps the search_path of a managed server's superuser, because a role could add an overload after the query.
const operatorPathTemplate = `DECLARE
    previous_path CONSTANT text := current_setting('search_path');
    script CONSTANT text := :sql;
BEGIN
    IF NOT :has_restricted_role THEN
        PERFORM set_config('search_path', concat_ws(', ', previous_path, string_agg(oprnamespace::regnamespace::text, ', ')), true)
        FROM (SELECT oprnamespace FROM pg_operator JOIN pg_namespace ON pg_namespace.oid = oprnamespace
              WHERE oprname = '=' AND nspname <> 'pg_catalog' AND :is_selected
              EXCEPT SELECT schema_oid FROM (` + OverloadsQuery + `) AS overload WHERE strpos(script, call_text) > 0) AS operator_schema;
    END IF;
    EXECUTE script;
    PERFORM pg_catalog.set_config('search_path', previous_path, true);
END`

// HasImplicitOperator reports whether the meaning of sql, which PostgreSQL has deparsed, can depend on search_path.
func HasImplicitOperator(sql string) bool { return implicitOperatorPattern.MatchString(sql) }

// addOperatorSchemas returns a statement that runs sql so that its implicit operators can resolve to those in schemas, or in any if it is nil.
func addOperatorSchemas(sql string, schemas []string) string {
	selection := "true"
	if !HasImplicitOperator(sql) {
		return sql
	} else if schemas != nil {
		selection = "nspname = ANY (" + sqltext.FormatTextArray(schemas) + ")"
	}
	return formatRestrictedBlock(operatorPathTemplate, ":sql", sqltext.QuoteLiteral(sql), ":is_selected", selection)
}
