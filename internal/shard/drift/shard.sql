-- Returns the digests of ScopeShard. None depends on the statements that a new shard runs after its backfill.
SELECT format('column "%s" of table %s', attname, formatted_name), format_type(atttypid, atttypmod)
FROM pg_attribute JOIN application_relation ON application_relation.oid = attrelid
WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
UNION ALL
SELECT 'type ' || enumtypid::regtype::text, md5(array_agg(enumlabel ORDER BY enumsortorder)::text)
FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid JOIN application_schema ON application_schema.oid = typnamespace
GROUP BY enumtypid
UNION ALL
SELECT 'sequence ' || formatted_name, ROW(seqmin, max_value, increment, seqcycle)::text
FROM pg_sequence JOIN pgrekey.declared_sequence USING (seqrelid) JOIN application_relation ON application_relation.oid = seqrelid
UNION ALL
SELECT format('trigger "%s" of %s', tgname, formatted_name), md5(pg_get_triggerdef(pg_trigger.oid) || tgenabled::text)
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid
-- The triggers of a lookup index appear after the backfill, so they count only in a state that pgrekey never gives them.
-- The trigger that logs row identities belongs to ScopeStream.
WHERE tgname ~ '^[!~]?pgrekey_(?!lookup|log_identity)' OR tgname = 'pgrekey_lookup' AND tgenabled <> 'A'
