-- Returns a reason and a remedy for each state of this shard that routers can serve, but that the new shards would not get.
SELECT format('unique or exclusion index %s is invalid, so it rejects writes here, but the new shards would not get it', indexrelid::regclass),
    'wait for its build, or run DROP INDEX or REINDEX INDEX for it'
FROM pg_index JOIN application_relation ON application_relation.oid = indrelid
WHERE relkind = 'r' AND (indisunique OR indisexclusion) AND indisready AND NOT indisvalid

UNION ALL
SELECT DISTINCT format('the triggers of constraint "%s" are disabled on table %s, but would run on the new shards', conname, formatted_name),
    format('run ALTER TABLE %s ENABLE TRIGGER ALL, or drop the constraint', formatted_name)
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid JOIN pg_constraint ON pg_constraint.oid = tgconstraint
WHERE tgisinternal AND tgenabled = 'D'

UNION ALL
SELECT format('the detachment of partition %s is pending, so no trigger can be created on it', formatted_name),
    format('run ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, formatted_name)
FROM pg_inherits JOIN application_relation ON application_relation.oid = inhrelid WHERE inhdetachpending

UNION ALL
SELECT format('moddatetime ignores the precision of column "%s" of table %s, so a copy would round its values', attname, formatted_name),
    format('run ALTER TABLE %s ALTER COLUMN %I TYPE %s, which rewrites no row', formatted_name, attname, atttypid::regtype)
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid JOIN pg_attribute ON attrelid = tgrelid
-- A disabled trigger can have stored such values. Each argument in tgargs ends with a zero byte.
WHERE tgfoid IN (SELECT oid FROM pg_proc WHERE prosrc = 'moddatetime') AND tgparentid = 0
    AND tgargs = convert_to(attname, 'UTF8') || '\x00'::bytea AND atttypmod BETWEEN 0 AND 5
ORDER BY 1
