-- Returns the JSON form of Table for each of the application's tables, partitioned ones and their partitions included.
-- OFFSET 0 keeps a subquery an index lookup, whatever the catalogs' statistics are.
WITH RECURSIVE domain_ancestor (domain_oid, base_oid) AS (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT domain_oid, typbasetype FROM domain_ancestor JOIN pg_type ON oid = base_oid WHERE typtype = 'd'
), domain_base AS MATERIALIZED (
    SELECT domain_oid, base_oid, typtype FROM domain_ancestor JOIN pg_type ON oid = base_oid WHERE typtype <> 'd'
), operator_text AS NOT MATERIALIZED (
    SELECT oid, CASE oprnamespace WHEN 'pg_catalog'::regnamespace THEN oprname::text
                ELSE format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) END AS sql, oprname
    FROM pg_operator
), class_equality AS NOT MATERIALIZED (
    -- 403 is btree, whose strategy 3 is equality.
    SELECT pg_opclass.oid AS class_oid, opcintype, opcdefault, amopopr
    FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
    WHERE opcmethod = 403 AND amopstrategy = 3
)
SELECT json_build_object(
    'schema', relation.nspname,
    'name', relation.relname,
    'is_partitioned', relation.relkind = 'p',
    'has_rules', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation.oid),
    'has_unlogged_rows', relation.oid = ANY (ARRAY(
        SELECT unnest(oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(oid)))
        FROM pg_class WHERE relkind = 'f' OR relkind = 'r' AND relpersistence = 'u')),
    'has_insert_code', EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation.oid AND ev_type = '3') OR EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = relation.oid AND tgtype & 4 <> 0 AND NOT tgisinternal AND tgname !~ '^[!~]?pgrekey_'),
    'has_before_update_trigger', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation.oid AND tgtype & 19 = 19 AND tgname !~ '^[!~]?pgrekey_'),
    'has_time_writer', EXISTS (
        -- Type 3 is BEFORE and FOR EACH ROW.
        SELECT FROM pg_trigger WHERE tgrelid = relation.oid AND tgtype & 3 = 3 AND tgfoid IN (SELECT oid FROM pg_proc WHERE proname = 'moddatetime')
    ) OR EXISTS (
        -- The pattern is that of pgrekey.check_time.
        SELECT FROM (
            SELECT conbin FROM pg_constraint WHERE conrelid = relation.oid
            UNION ALL
            SELECT conbin FROM pg_constraint WHERE conrelid = 0
                AND contypid = ANY (ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = relation.oid AND atttypid >= 16384)) OFFSET 0
        ) AS own_constraint WHERE conbin::text ~ ':funcid (1299|2647|2648) |SQLVALUEFUNCTION :op [1-8] '
    ),
    'root', CASE WHEN relation.relispartition THEN (SELECT formatted_name FROM application_relation WHERE oid = pg_partition_root(relation.oid)) END,
    'columns', (
        SELECT json_agg(json_build_object(
            'name', attname,
            'type_name', format_type(atttypid, atttypmod),
            'built_in_type_oid', CASE WHEN atttypid < 10000 THEN atttypid::bigint END,
            'key_type', CASE
                WHEN attcollation <> 0 AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation) THEN NULL
                WHEN base_oid <> atttypid AND EXISTS (SELECT FROM pg_operator WHERE oprname = '=' AND atttypid IN (oprleft, oprright)) THEN NULL
                WHEN base_oid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) THEN 'integer'
                WHEN base_oid IN ('text'::regtype, 'varchar'::regtype) THEN 'text'
                WHEN base_oid = 'bpchar'::regtype THEN 'character'
                WHEN base_oid = 'timestamp'::regtype THEN 'timestamp'
                WHEN base_oid = 'timestamptz'::regtype THEN 'timestamptz'
                WHEN base_oid = ANY ('{uuid,bytea,boolean,numeric,date}'::regtype[]) THEN base_oid::regtype::text END,
            'equality_operator', CASE WHEN base_oid >= 10000 THEN (
                SELECT nullif(sql, '=') FROM class_equality JOIN operator_text ON operator_text.oid = amopopr WHERE opcdefault AND opcintype = base_oid) END,
            'enum_type_name', CASE WHEN base.typtype = 'e' AND base_oid <> atttypid THEN base_oid::regtype::text END,
            'base_type_name', CASE WHEN base_oid <> atttypid THEN format_type(base_oid, -1) END,
            'uses_text_format', atttypid IN (TABLE text_format_type),
            -- Since PostgreSQL 18, attnotnull is also set for a NOT VALID constraint.
            'is_nullable', NOT attnotnull OR EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND NOT convalidated AND conkey[1] = attnum),
            -- Not attstorage: SET STORAGE PLAIN leaves existing values out of line.
            'is_toastable', base.typstorage <> 'p',
            'is_generated', attgenerated <> '',
            'is_virtual', attgenerated = 'v',
            'generation_sql', CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END,
            'is_always_identity', attidentity = 'a',
            'has_default', atthasdef OR attidentity <> '' OR typdefault IS NOT NULL,
            'has_unique_default', attidentity <> '' OR pg_get_expr(adbin, adrelid) ~ (TABLE unique_default)
        ) ORDER BY attnum)
        FROM pg_attribute
        CROSS JOIN LATERAL (SELECT coalesce((SELECT base_oid FROM domain_base WHERE domain_oid = atttypid), atttypid) OFFSET 0) AS resolved (base_oid)
        CROSS JOIN LATERAL (SELECT typdefault FROM pg_type WHERE oid = atttypid OFFSET 0) AS declared
        CROSS JOIN LATERAL (SELECT typtype, typstorage FROM pg_type WHERE oid = base_oid OFFSET 0) AS base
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
                                   WHERE attrelid = confrelid AND attnum = ANY (confkey)),
            'is_unvalidated', NOT convalidated
        ) ORDER BY conname)
        FROM pg_constraint
        JOIN pg_class AS referenced ON referenced.oid = confrelid
        JOIN pg_namespace ON pg_namespace.oid = referenced.relnamespace
        WHERE conrelid = relation.oid AND contype = 'f' AND conparentid = 0))
FROM changed_relation AS relation
CROSS JOIN LATERAL (
    SELECT
        json_agg(json_build_object(
            'name', index_relation.relname,
            'columns', index_keys.equal_columns,
            'expressions', index_keys.expressions,
            'operators', index_keys.operators,
            'predicate', pg_get_expr(indpred, indrelid),
            'nulls_not_distinct', indnullsnotdistinct,
            'is_deferrable', NOT indimmediate,
            'is_exclusion', indisexclusion,
            'is_inherited', index_relation.relispartition
        ) ORDER BY index_relation.relname) AS unique_indexes,
        json_agg(index_keys.columns ORDER BY indisprimary DESC, indnkeyatts, index_relation.relname)
            FILTER (WHERE indisunique AND indimmediate AND indpred IS NULL AND index_keys.is_total) -> 0 AS primary_key
    FROM pg_index
    JOIN pg_class AS index_relation ON index_relation.oid = indexrelid
    LEFT JOIN pg_constraint AS exclusion ON indisexclusion AND (conrelid, conindid) = (indrelid, indexrelid) AND conexclop IS NOT NULL
    CROSS JOIN LATERAL (
        SELECT
            json_agg(attname ORDER BY key_number) AS columns,
            json_agg(attname ORDER BY key_number) FILTER (WHERE is_plain AND oprname = '=') AS equal_columns,
            json_agg(concat(pg_get_indexdef(indexrelid, key_number, false), '::' || enum_domain.base_oid::regtype::text,
                ' COLLATE ' || nullif(key_collation, coalesce(attcollation, 0))::regcollation::text) ORDER BY key_number) AS expressions,
            CASE WHEN bool_or(sql <> '=') THEN json_agg(sql ORDER BY key_number) END AS operators,
            bool_and(is_plain AND attnotnull AND attgenerated = '' AND oprname <> '*=' AND NOT EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND NOT convalidated AND conkey[1] = attnum)) AS is_total
        FROM generate_series(1, indnkeyatts) AS key_number
        LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[key_number - 1]
        LEFT JOIN domain_base AS enum_domain ON domain_oid = atttypid AND typtype = 'e'
        JOIN operator_text ON operator_text.oid = coalesce(
            conexclop[key_number], (SELECT amopopr FROM class_equality WHERE class_oid = indclass[key_number - 1]))
        CROSS JOIN LATERAL (SELECT indcollation[key_number - 1]) AS index_key (key_collation)
        -- With its own nondeterministic collation, an index key has another equality than the column.
        CROSS JOIN LATERAL (SELECT attname IS NOT NULL AND NOT EXISTS (
            SELECT FROM pg_collation WHERE oid = key_collation AND oid <> attcollation AND NOT collisdeterministic)) AS key_kind (is_plain)
    ) AS index_keys
    WHERE indrelid = relation.oid AND (indisunique OR indisexclusion) AND indisvalid AND NOT starts_with(index_relation.relname, 'pgrekey_')
) AS indexes
WHERE relation.relkind IN ('r', 'p')
ORDER BY relation.nspname, relation.relname
