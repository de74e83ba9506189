-- Returns the fields of each MaterializedView. The search in function bodies is lexical, and can find too much.
WITH RECURSIVE dependency AS (
    SELECT DISTINCT ev_class AS view_oid, refobjid AS source_oid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass
        AND objid = pg_rewrite.oid
    WHERE ev_type = '1' AND ev_class >= 16384 AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class
), materialized AS (
    SELECT * FROM application_relation WHERE relkind = 'm'
), reader (materialized_oid, oid) AS (
    SELECT oid, oid FROM materialized
    UNION SELECT materialized_oid, view_oid FROM reader JOIN dependency ON source_oid = oid
        WHERE view_oid NOT IN (SELECT oid FROM materialized)
), source (materialized_oid, oid) AS (
    SELECT oid, oid FROM materialized UNION SELECT materialized_oid, source_oid FROM source JOIN dependency ON view_oid = oid
)
SELECT formatted_name, relispopulated,
    ARRAY(SELECT formatted_name FROM source JOIN application_relation USING (oid) WHERE materialized_oid = materialized.oid
        AND relkind IN ('r', 'p') ORDER BY 1)
FROM materialized WHERE EXISTS (
    SELECT FROM reader JOIN pg_class USING (oid) WHERE materialized_oid = materialized.oid AND (
        EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = reader.oid
                    AND (classid IN ('pg_proc'::regclass, 'pg_policy'::regclass)
                         OR classid = 'pg_rewrite'::regclass AND objid IN (SELECT oid FROM pg_rewrite WHERE ev_type <> '1')))
        OR EXISTS (SELECT FROM pg_proc WHERE pg_proc.oid >= 16384 AND pronamespace IN (SELECT oid FROM application_schema)
                       AND prosrc ~* ('\m(from|table|using)\M([^;]*(\m(join|only)\M|[,(.]|\*/|--[^\n]*\n))?\s*"?'
                           || regexp_replace(replace(relname, '"', '""'), '[[:punct:]]', '.', 'g') || '(?!\w)'))))
ORDER BY 1
