-- Returns the fields of catalog.TimeReader. The functions in the pattern are now, transaction_timestamp, statement_timestamp,
-- txid_current and pg_current_xact_id with their _if_assigned forms, and current_query.
-- Operations 1 to 8 are CURRENT_TIME to LOCALTIMESTAMP(n).
WITH time_node (pattern) AS (VALUES (':funcid (1299|2647|2648|2943|3348|5059|5060|817) |SQLVALUEFUNCTION :op [1-8] '))
SELECT 'function', nspname, proname::text, pg_get_userbyid(proowner), pg_get_functiondef(pg_proc.oid)
-- OFFSET keeps the patterns from being tested on the functions of PostgreSQL and pgrekey.
FROM (SELECT pg_proc.tableoid, pg_proc.*, nspname FROM pg_proc JOIN application_schema ON application_schema.oid = pronamespace OFFSET 0) AS pg_proc
JOIN pg_language ON pg_language.oid = prolang
WHERE lanname IN ('sql', 'plpgsql') AND prokind <> 'a'
    AND (prosrc ~* '\mnow\M|timestamp|current_time|localtime|txid_current|current_xact_id|current_query|notify' OR concat(prosqlbody, proargdefaults) ~ (TABLE time_node))
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_proc.tableoid, pg_proc.oid, 'e'))
UNION ALL
SELECT 'policy', nspname, polname::text, pg_get_userbyid(relowner), concat(format('ALTER POLICY %I ON %s', polname, formatted_name),
    ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
FROM pg_policy JOIN application_relation ON application_relation.oid = polrelid
WHERE concat(polqual, polwithcheck) ~ (TABLE time_node)
UNION ALL
SELECT 'view', nspname, relname::text, pg_get_userbyid(relowner),
    concat('CREATE OR REPLACE VIEW ', formatted_name, ' WITH (' || array_to_string(reloptions, ', ') || ')',
        ' AS', pg_get_viewdef(ev_class))
FROM pg_rewrite JOIN application_relation ON application_relation.oid = ev_class
WHERE relkind = 'v' AND CASE WHEN ev_class >= 16384 AND ev_type = '1' THEN ev_action::text ~ (TABLE time_node) END
UNION ALL
SELECT 'default', nspname, formatted_name, pg_get_userbyid(relowner),
    format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', formatted_name, attname, pg_get_expr(adbin, 0))
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN application_relation ON application_relation.oid = adrelid
WHERE relkind IN ('r', 'p') AND adbin::text ~ (TABLE time_node)
UNION ALL
SELECT kind, nspname, name::text, pg_get_userbyid(relowner), 'CREATE OR REPLACE' || substr(sql, length('CREATE '))
FROM (SELECT 'rule', rulename, ev_class, pg_get_ruledef(oid) FROM pg_rewrite
      WHERE ev_class >= 16384 AND ev_type <> '1' AND concat(ev_qual, ev_action) ~ (TABLE time_node)
      UNION ALL SELECT 'trigger', tgname, tgrelid, concat(pg_get_triggerdef(oid),
          -- The replacement enables the trigger on every partition.
          (SELECT string_agg(format('; ALTER TABLE ONLY %s %s TRIGGER %I', relid,
                   CASE clone.tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, clone.tgname), '' ORDER BY relid::text)
           FROM pg_partition_tree(pg_trigger.tgrelid) JOIN pg_trigger AS clone ON clone.tgrelid = relid
           WHERE clone.tgname = pg_trigger.tgname AND clone.tgenabled <> 'O')) FROM pg_trigger
      WHERE CASE WHEN tgenabled = 'O' AND tgconstraint = 0 AND tgparentid = 0 THEN tgqual::text ~ (TABLE time_node) END
) AS code (kind, name, relation_oid, sql) JOIN application_relation ON application_relation.oid = relation_oid
ORDER BY 5
