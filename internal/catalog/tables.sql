-- Returns the JSON form of Table for each of the application's tables. A
-- partitioned table is one table; its partitions are omitted.
WITH RECURSIVE base_type (type_oid, base_oid) AS (
    SELECT oid, oid FROM pg_type WHERE oid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype, 'text'::regtype, 'varchar'::regtype, 'uuid'::regtype)
    UNION ALL
    SELECT domain.oid, base_oid FROM pg_type AS domain JOIN base_type ON domain.typbasetype = type_oid
)
SELECT json_build_object(
    'schema', relation.nspname,
    'name', relation.relname,
    'columns', (
        SELECT json_agg(json_build_object(
            'name', attname,
            'type_name', format_type(atttypid, atttypmod),
            'built_in_type_oid', CASE WHEN atttypid < 10000 THEN atttypid::bigint END,
            'key_type', (
                SELECT CASE
                    WHEN base_oid = 'uuid'::regtype THEN 'uuid'
                    WHEN attcollation = 0 THEN 'integer'
                    WHEN (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation) THEN 'text' END
                FROM base_type WHERE type_oid = atttypid),
            -- Since PostgreSQL 18, attnotnull is also set for a NOT VALID constraint.
            'is_nullable', NOT attnotnull OR EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND NOT convalidated AND conkey[1] = attnum),
            -- Not attstorage: SET STORAGE PLAIN leaves existing values out of line.
            'is_toastable', typstorage <> 'p',
            'is_generated', attgenerated <> '',
            'is_always_identity', attidentity = 'a',
            'has_default', atthasdef OR attidentity <> '' OR typdefault IS NOT NULL,
            'has_unique_default', attidentity <> '' OR pg_get_expr(adbin, adrelid) ~
                '^\(?(nextval\(''([^'']|'''')+''::regclass\)|(\w+\.)?(gen_random_uuid|uuidv4|uuidv7|uuid_generate_v(1|1mc|4))\(\))(\)::text)?$'
        ) ORDER BY attnum)
        FROM pg_attribute
        JOIN pg_type ON pg_type.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = relation.oid AND attnum > 0 AND NOT attisdropped),
    'primary_key', indexes.primary_key,
    'unique_indexes', indexes.unique_indexes,
    'foreign_keys', (
        SELECT json_agg(json_build_object(
            'name', conname,
            'columns', (SELECT json_agg(attname ORDER BY array_position(conkey, attnum)) FROM pg_attribute
                        WHERE attrelid = conrelid AND attnum = ANY (conkey)),
            'referenced_table', format('"%s"."%s"', replace(nspname, '"', '""'), replace(referenced.relname, '"', '""')),
            'referenced_columns', (SELECT json_agg(attname ORDER BY array_position(confkey, attnum)) FROM pg_attribute
                                   WHERE attrelid = confrelid AND attnum = ANY (confkey))
        ) ORDER BY conname)
        FROM pg_constraint
        JOIN pg_class AS referenced ON referenced.oid = confrelid
        JOIN pg_namespace ON pg_namespace.oid = referenced.relnamespace
        WHERE conrelid = relation.oid AND contype = 'f' AND conparentid = 0))
FROM application_relation AS relation
CROSS JOIN LATERAL (
    SELECT
        json_agg(json_build_object(
            'name', index_relation.relname,
            'columns', index_keys.columns,
            'expressions', index_keys.expressions,
            'predicate', pg_get_expr(indpred, indrelid),
            'nulls_not_distinct', indnullsnotdistinct,
            'is_deferrable', NOT indimmediate
        ) ORDER BY index_relation.relname) AS unique_indexes,
        json_agg(index_keys.columns ORDER BY indisprimary DESC, indimmediate DESC, indnkeyatts, index_relation.relname)
            FILTER (WHERE indisprimary OR (indpred IS NULL AND index_keys.is_total)) -> 0 AS primary_key
    FROM pg_index
    JOIN pg_class AS index_relation ON index_relation.oid = indexrelid
    CROSS JOIN LATERAL (
        SELECT
            json_agg(attname ORDER BY key_number) FILTER (WHERE attname IS NOT NULL) AS columns,
            json_agg(pg_get_indexdef(indexrelid, key_number, false) ORDER BY key_number) AS expressions,
            bool_and(coalesce(attnotnull AND attgenerated = '', false)) AS is_total
        FROM generate_series(1, indnkeyatts) AS key_number
        LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[key_number - 1]
            -- With its own nondeterministic collation, an index key has another equality than the column.
            AND NOT EXISTS (SELECT FROM pg_collation
                            WHERE oid = indcollation[key_number - 1] AND oid <> attcollation AND NOT collisdeterministic)) AS index_keys
    WHERE indrelid = relation.oid AND indisunique AND indisvalid AND NOT starts_with(index_relation.relname, 'pgrekey_')
) AS indexes
WHERE relation.relkind IN ('r', 'p') AND NOT relation.relispartition
ORDER BY relation.nspname, relation.relname
