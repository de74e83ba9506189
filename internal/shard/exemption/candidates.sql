-- Returns the JSON form of constraint for each one that storing a row in one of the given tables evaluates.
WITH RECURSIVE written_table (oid) AS (
    SELECT coalesce(relid, name::regclass)::oid
    FROM unnest(:table_names) AS name LEFT JOIN pg_partition_ancestors(name::regclass) ON true
), written_type (oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid IN (TABLE written_table)
    UNION
    SELECT component_oid FROM type_component JOIN written_type ON written_type.oid = type_oid
), candidate AS (
    SELECT oid, conrelid, contypid, conname, contype, convalidated, connoinherit, conbin::text AS tree,
        (SELECT attname FROM pg_attribute WHERE contype = 'n' AND (attrelid, attnum) = (conrelid, conkey[1])),
        pg_get_expr(conbin, conrelid) AS condition, format('DROP CONSTRAINT %I', conname) AS removal,
        pg_get_constraintdef(oid) AS definition
    FROM pg_constraint
    WHERE coninhcount = 0 AND (conrelid IN (TABLE written_table) OR contypid IN (TABLE written_type))
        -- No shard can have a row that violates a validated NOT NULL or constant condition.
        AND (contype = 'c' AND NOT starts_with(conbin::text, '{CONST') OR contype IN ('c', 'n') AND NOT convalidated)
    UNION ALL
    -- An outer join can store NULL despite a domain's NOT NULL, which is in pg_constraint only from version 17.
    SELECT NULL, 0, oid, (typname || '_not_null')::name, 'n', true, false, NULL, NULL, NULL, 'DROP NOT NULL', 'NOT NULL'
    FROM pg_type WHERE typnotnull AND oid IN (TABLE written_type)
)
SELECT json_build_object(
    'name', conname,
    'object', CASE conrelid WHEN 0 THEN 'DOMAIN ' || contypid::regtype ELSE 'TABLE ' || conrelid::regclass END,
    'table_oid', conrelid::bigint,
    'domain_oid', contypid::bigint,
    'owner', pg_get_userbyid(coalesce(relowner, typowner)),
    'condition', coalesce(condition, format('num_nulls(%s) = 0', coalesce(quote_ident(attname), 'VALUE'))),
    'is_not_null', contype = 'n',
    'column_name', attname,
    'is_validated', convalidated,
    'is_no_inherit', connoinherit,
    'is_reproducible', convalidated AND coalesce(tree, '') !~ '\{(COERCEVIAIO|SQLVALUEFUNCTION)' AND NOT EXISTS (
        SELECT FROM regexp_matches(tree, 'funcid (\d+)', 'g') AS call JOIN pg_proc ON pg_proc.oid = call[1]::oid
        WHERE pg_proc.oid >= 16384 OR provolatile <> 'i'),
    'removal', removal,
    'comment', obj_description(candidate.oid, 'pg_constraint'),
    'definition', definition)
FROM candidate LEFT JOIN pg_class ON pg_class.oid = conrelid LEFT JOIN pg_type ON pg_type.oid = contypid
ORDER BY conname
