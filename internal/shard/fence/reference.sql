-- A write to a reference table runs on one shard, the leader. Its triggers report the changed rows
-- to the router, which has every other shard store exactly those rows in the same transaction.
-- So defaults, sequences and the clock are evaluated once, and a new shard needs no index yet.
-- The setting pgrekey.reference_role is 'copy' on those shards. On the leader it is 'leader' during the statement, and then 'finished'.

DROP FUNCTION IF EXISTS pgrekey.begin_uncopied_reference_write;

-- The lock, object -7 of the fence's lock class, orders these transactions, and
-- lets verification find a moment at which none has committed only in part.
CREATE OR REPLACE FUNCTION pgrekey.begin_reference_write(reference_role text) RETURNS void LANGUAGE sql AS $$
    SELECT pg_catalog.pg_advisory_xact_lock(1380339267, -7), pg_catalog.set_config('pgrekey.reference_role', reference_role, true),
        pg_catalog.set_config('pgrekey.reference_change_count', '0', true)
$$;

-- The rollback of a subtransaction restores the count of changes, but cannot take back their reports.
CREATE OR REPLACE FUNCTION pgrekey.finish_reference_write(reported_count bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('pgrekey.reference_change_count')::bigint <> reported_count THEN
        RAISE EXCEPTION 'an EXCEPTION block has undone a write to a reference table, which the router cannot copy to the other shards'
            USING ERRCODE = 'feature_not_supported', HINT = 'Make that write the last statement of the block, or move it after the block.';
    END IF;
    PERFORM pg_catalog.set_config('pgrekey.reference_role', 'finished', true);
END $$;

-- The newest layout whose shards have caught up with the leader. A sequence, so that an old snapshot sees it change.
CREATE SEQUENCE IF NOT EXISTS pgrekey.reference_copy_layout MINVALUE 0;
-- As for pgrekey.reference_writer, nextval cannot change the value.
ALTER SEQUENCE pgrekey.reference_copy_layout INCREMENT 9223372036854775807 MAXVALUE 2147483647;
GRANT SELECT ON pgrekey.reference_copy_layout TO PUBLIC;

-- On the leader: the old and new rows of the writes that have omitted the new shards. The lock makes change_id follow the commits.
CREATE TABLE IF NOT EXISTS pgrekey.reference_change (
    change_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_name text NOT NULL,
    row_text text NOT NULL
);

-- On a new shard: one row, with the last change_id that it has.
CREATE TABLE IF NOT EXISTS pgrekey.reference_position (change_id bigint PRIMARY KEY);
INSERT INTO pgrekey.reference_position SELECT 0 WHERE NOT EXISTS (SELECT FROM pgrekey.reference_position);

-- An entry only selects rows to copy again, so any role may add one.
CREATE OR REPLACE FUNCTION pgrekey.log_reference_rows(schema_name text, relation_name text, row_texts text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgrekey.reference_change (table_name, row_text)
    SELECT format('"%s"."%s"', replace(schema_name, '"', '""'), replace(relation_name, '"', '""')), logged_row
    FROM unnest(row_texts) AS logged_row WHERE logged_row IS NOT NULL;
END $$;

-- begin_reference_write for the leader while the shards of layout_id are being prepared.
CREATE OR REPLACE FUNCTION pgrekey.begin_preparing_reference_write(layout_id integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgrekey.begin_reference_write('leader');
    PERFORM pg_catalog.set_config('pgrekey.new_reference_copies', CASE WHEN last_value >= layout_id THEN 'included' ELSE 'omitted' END, true)
    FROM pgrekey.reference_copy_layout;
END $$;

-- The text of a row has its values in this order.
CREATE OR REPLACE FUNCTION pgrekey.list_row_columns(relation regclass)
RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
END $$;

-- The WHEN clause of the leader's AFTER triggers, which returns false. A trigger itself would run after the statement's last row,
-- and so after the application's triggers have changed some rows again. INFO always reaches the client and is not logged.
-- On a copy, it checks that no later trigger has undone copy_reference_row.
CREATE OR REPLACE FUNCTION pgrekey.report_reference_row(relation regclass, key_columns text[], old_row anyelement, new_row anyelement)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    is_changed boolean;
BEGIN
    IF current_setting('pgrekey.reference_role') = 'copy' THEN
        IF pgrekey.format_value(new_row) <> current_setting('pgrekey.reference_row') THEN -- The text can depend on the server's time zone.
            EXECUTE format('SELECT pgrekey.format_value($1::%s) <> pgrekey.format_value($2)', relation)
                INTO is_changed USING current_setting('pgrekey.reference_row'), new_row;
        END IF;
        IF is_changed THEN
            PERFORM pgrekey.raise_refusal('0A000', format(
                'a trigger or a generated column of reference table %s gives a row different values on different shards', relation),
                'Give its BEFORE triggers names that begin with an ASCII letter.');
        END IF;
        RETURN false;
    ELSIF current_setting('pgrekey.reference_role') = 'finished' THEN
        PERFORM pgrekey.raise_refusal('0A000', format(
            'reference table %s is written after the end of the statement, as by a deferred trigger, so its other copies would not change',
            relation), 'Run SET CONSTRAINTS ALL IMMEDIATE before the statement.');
    END IF;
    PERFORM pgrekey.check_reference_time(relation, old_row, new_row);
    PERFORM set_config('pgrekey.reference_change_count', (current_setting('pgrekey.reference_change_count')::bigint + 1)::text, true);
    IF current_setting('pgrekey.new_reference_copies', true) = 'omitted' THEN
        PERFORM pgrekey.log_reference_rows(nspname, relname, ARRAY[pgrekey.format_value(old_row), pgrekey.format_value(new_row)])
        FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = relation;
    ELSIF current_setting('pgrekey.new_reference_copies', true) = 'included' THEN
        RAISE INFO 'the new shards need this change' USING ERRCODE = 'PR039';
    END IF;
    RAISE INFO '%', json_build_object('relation', relation, 'key_columns', key_columns, 'row_columns', pgrekey.list_row_columns(relation),
                                      'old_row', pgrekey.format_value(old_row), 'new_row', pgrekey.format_value(new_row),
                                      'statement_time', coalesce(
                                          nullif(current_setting('pgrekey.statement_time', true), '')::timestamptz, statement_timestamp()))
        USING ERRCODE = 'PR030';
    RETURN false;
END $$;

-- The function of those triggers, which never runs.
CREATE OR REPLACE FUNCTION pgrekey.report_reference_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
