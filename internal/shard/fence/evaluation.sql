-- The functions with which a router evaluates the rows of an INSERT before it routes them.

-- An SQL constant with the exact value and the base type of value.
CREATE OR REPLACE FUNCTION pgrekey.format_constant(value anyelement) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT pgrekey.report_shard_time(pg_catalog.format(CASE pg_catalog.num_nulls(value) WHEN 0 THEN '''%s''::%s' ELSE 'NULL%s::%s' END,
        pg_catalog.replace(pgrekey.encode_value(value) COLLATE pg_catalog."C", '''', ''''''),
        pg_catalog.format_type(pg_catalog.pg_typeof(COALESCE(value, NULL)), -1)))
$$;

-- The text of a value of a shard key.
CREATE OR REPLACE FUNCTION pgrekey.format_key(value anyelement) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT pgrekey.report_shard_time(pgrekey.format_value(value))
$$;

-- The next values of an identity column. Like an INSERT, it needs no privilege on the sequence.
CREATE OR REPLACE FUNCTION pgrekey.generate_identity_values(table_name text, column_name text, value_count integer)
RETURNS SETOF bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    target CONSTANT regclass := table_name;
    identity_sequence CONSTANT regclass := (
        SELECT pg_get_serial_sequence(coalesce(pg_partition_root(target), target)::text, column_name)
        FROM pg_attribute WHERE attrelid = target AND attname = column_name::name AND attidentity <> '');
BEGIN
    IF identity_sequence IS NULL
        OR NOT has_any_column_privilege(coalesce(nullif(current_setting('role'), 'none')::name, session_user), target, 'INSERT') THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', target);
    END IF;
    RETURN QUERY SELECT nextval(identity_sequence) FROM generate_series(1, value_count);
END $$;
