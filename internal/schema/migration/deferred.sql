-- Returns a deferredObject for each object that a new shard cannot have before its indexes.
SELECT ARRAY[format('constraint "%s" of %s', conname, formatted_name)], formatted_name, '',
    CASE WHEN conparentid = 0
         THEN format('ALTER TABLE %s ADD CONSTRAINT %I %s', formatted_name, conname, pg_get_constraintdef(pg_constraint.oid))
         ELSE '' END
FROM pg_constraint JOIN application_relation ON application_relation.oid = conrelid WHERE contype = 'f'
UNION ALL
SELECT ARRAY[format('trigger "%s" of %s', tgname, formatted_name)], formatted_name, '', ''
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid WHERE tgparentid <> 0 AND NOT tgisinternal
UNION ALL
SELECT ARRAY['index ' || part.formatted_name, format('constraint "%s" of %s', conname, owner.formatted_name)], owner.formatted_name,
    CASE WHEN conname IS NULL THEN pg_get_indexdef(indexrelid)
         ELSE format('ALTER TABLE ONLY %s ADD CONSTRAINT %I %s', owner.formatted_name, conname, pg_get_constraintdef(pg_constraint.oid))
             || coalesce('; ALTER INDEX ' || part.formatted_name || ' SET (' || array_to_string(part.reloptions, ', ') || ')', '') END,
    format('ALTER INDEX %s ATTACH PARTITION %s', inhparent::regclass, part.formatted_name)
FROM pg_index JOIN pg_inherits ON inhrelid = indexrelid
JOIN application_relation AS part ON part.oid = indexrelid JOIN application_relation AS owner ON owner.oid = indrelid
LEFT JOIN pg_constraint ON (conrelid, conindid) = (indrelid, indexrelid) AND contype <> 'f'
UNION ALL
SELECT ARRAY['index ' || formatted_name], indrelid::regclass::text, '', pg_get_indexdef(indexrelid)
FROM pg_index JOIN application_relation ON oid = indexrelid
WHERE relkind = 'i' AND NOT relispartition AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype <> 'f')
