-- Returns a reason and a remedy for each index, generated column and partition key whose value depends on more than the row.
-- PostgreSQL believes IMMUTABLE, and another shard computes such a value again, in the applier's session.
WITH RECURSIVE application_function AS (
    SELECT pg_proc.oid, proname, proargtypes::oid[], proconfig,
        -- The arguments of RAISE do not affect a result.
        regexp_replace(lower(concat(prosrc, pg_get_function_sqlbody(pg_proc.oid))), '\mraise\s[^;]*;', '', 'g') AS body
    FROM pg_proc JOIN application_schema ON application_schema.oid = pronamespace JOIN pg_language ON pg_language.oid = prolang
    WHERE pg_proc.oid >= 16384 AND lanname IN ('sql', 'plpgsql')
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')
), generated_column AS (
    SELECT pg_attrdef.oid, adrelid, format('generated column "%s" of table %s', attname, formatted_name) AS description
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    JOIN application_relation ON application_relation.oid = adrelid
    WHERE attgenerated = 's'
), called_function (description, function_oid) AS (
    SELECT description, refobjid FROM generated_column
    JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, oid, 'pg_proc'::regclass)
    UNION
    SELECT CASE relkind WHEN 'p' THEN 'the partition key of table ' ELSE 'index ' END || formatted_name, refobjid FROM application_relation
    JOIN pg_depend ON (classid, objid, refclassid) = ('pg_class'::regclass, oid, 'pg_proc'::regclass)
    WHERE relkind IN ('p', 'i', 'I')
    UNION
    SELECT description, callee.oid FROM called_function JOIN application_function AS caller ON caller.oid = function_oid,
        regexp_matches(caller.body, '(\w+)"?\s*\(', 'g') AS call JOIN application_function AS callee ON lower(callee.proname) = call[1]
)
SELECT format('%s calls function %s, whose result depends on %s', description, oid::regprocedure, dependency), remedy
FROM called_function JOIN application_function ON oid = function_oid
CROSS JOIN LATERAL (VALUES
    (body ~ ('\m(current_(user|role|date|time|timestamp)|session_user|localtime(stamp)?)\M|'
             '\m(current_setting|now|(clock|statement|transaction)_timestamp|random|gen_random_uuid|nextval)\s*\('),
     'the session or the time', 'compute the value in a trigger, and store it in an ordinary column'),
    ('timestamptz'::regtype = ANY (proargtypes)
         AND body ~ '::|\|\||\+|\m(cast|date|date_trunc|date_part|extract|to_char|interval|concat|format)\M'
         AND body !~ 'at\s+time\s+zone|timezone|epoch|''utc''' AND coalesce(proconfig::text, '') !~* 'timezone=',
     'the session''s TimeZone', 'run ALTER FUNCTION ... SET TimeZone with the application''s time zone')
) AS function_check (is_failed, dependency, remedy)
WHERE is_failed
UNION ALL
SELECT description || ' uses tableoid, which differs between shards', 'run ALTER TABLE ... DROP EXPRESSION'
FROM generated_column JOIN pg_depend ON (classid, objid, refobjid) = ('pg_attrdef'::regclass, oid, adrelid) WHERE refobjsubid < 0
ORDER BY 1
