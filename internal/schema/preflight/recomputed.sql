-- Returns a recomputation for each stored generated column, and for each partition whose key has a user-defined function.
SELECT formatted_name, greatest(reltuples, 1)::float8, condition, reason, remedy
FROM application_relation AS relation
CROSS JOIN LATERAL (
    SELECT format('ROW(%I)::text <> ROW((%s)::%s)::text COLLATE "C"',
            attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)),
        format('generated column "%s" of table %s has values that differ from its expression, which the new shards would compute',
            attname, formatted_name),
        format('keep them with ALTER TABLE %s ALTER %I DROP EXPRESSION, or replace them with UPDATE %1$s SET %2$I = DEFAULT',
            formatted_name, attname)
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = relation.oid AND attgenerated = 's'
    UNION ALL
    SELECT format('NOT %s', coalesce(pg_get_partition_constraintdef(relation.oid), 'true')),
        format('partition %s has rows that the present function of its key assigns to another partition', formatted_name),
        'delete those rows, and insert them into the partitioned table'
    WHERE relispartition AND EXISTS (SELECT FROM pg_partition_ancestors(relation.oid)
                                     JOIN pg_depend ON (classid, objid, refclassid) = ('pg_class'::regclass, relid, 'pg_proc'::regclass))
) AS recomputation (condition, reason, remedy)
WHERE relkind = 'r'
ORDER BY reason
