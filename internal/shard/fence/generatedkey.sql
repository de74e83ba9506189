-- The functions that generatedkey.go calls.

-- Sends a written row to the router. client_min_messages cannot hide INFO.
CREATE OR REPLACE FUNCTION pgrekey.report_supplied_key(
    operation text, table_schema text, table_name text, index_name text, key_values jsonb, value_hash bigint, row_text text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO USING ERRCODE = 'PR060', SCHEMA = table_schema, TABLE = table_name, CONSTRAINT = index_name,
        COLUMN = operation, MESSAGE = key_values, HINT = pg_catalog.concat(value_hash), DETAIL = row_text;
    RETURN true;
END $$;

-- Raises if relation still has the index called index_name, one of whose columns was renamed by DDL that bypassed the routers.
CREATE OR REPLACE FUNCTION pgrekey.refuse_outdated_key(relation regclass, index_name text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = relation AND relname = index_name) THEN
        RAISE EXCEPTION 'a column of unique constraint "%" of table % was renamed without a router, so a supplied value cannot be checked',
            index_name, relation USING ERRCODE = 'feature_not_supported', HINT = 'Run any CREATE TABLE or ALTER TABLE through a router.';
    END IF;
END $$;

-- Returns a number that grows whenever a scan of relation finds an entry in one of indexes, also that of a row
-- that is dead or uncommitted, and whenever it uses no index. It is null if the server does not count them.
CREATE OR REPLACE FUNCTION pgrekey.count_index_matches(relation oid, indexes oid[], OUT match_count bigint) LANGUAGE plpgsql AS $$
DECLARE
    index_oid oid;
BEGIN
    match_count := CASE WHEN pg_catalog.current_setting('track_counts')::boolean THEN pg_catalog.pg_stat_get_xact_numscans(relation) END;
    FOREACH index_oid IN ARRAY indexes LOOP
        match_count := match_count + pg_catalog.pg_stat_get_xact_tuples_returned(index_oid);
    END LOOP;
END $$;

-- Waits until the other transactions that have written target have ended, for at most lock_timeout.
-- PREPARE TRANSACTION can change the owner of a lock in pg_locks, so it also waits for each prepared writer.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_table_writers(target oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    start_time CONSTANT timestamptz := clock_timestamp();
    process_ids integer[];
    writers text[];
BEGIN
    -- A lock without a transaction ID can belong to the caller's own statement, on a shard where it matched no row.
    PERFORM pg_stat_clear_snapshot();
    process_ids := ARRAY(SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND pid <> pg_backend_pid());
    LOOP
        writers := ARRAY(
            SELECT virtualtransaction FROM pg_locks
            WHERE relation = target AND mode = 'RowExclusiveLock' AND granted AND (pid IS NULL OR pid = ANY (process_ids))
                AND (writers IS NULL OR pid IS NULL OR virtualtransaction = ANY (writers)));
        EXIT WHEN cardinality(writers) = 0;
        IF clock_timestamp() - start_time > current_setting('lock_timeout')::interval THEN
            RAISE lock_not_available USING MESSAGE = format('an open transaction has written table %s', target::regclass);
        END IF;
        PERFORM pg_sleep(0.001);
    END LOOP;
END $$;

-- Waits for each running statement that can have drawn a value of target without having indexed it yet, for at most lock_timeout.
-- It omits other searches, and the statements that may be waiting for the caller's own row locks.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_drawn_values(target oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    start_time CONSTANT timestamptz := clock_timestamp();
    process_ids integer[] := ARRAY(SELECT pid FROM pg_locks WHERE relation = target AND granted AND pid <> pg_backend_pid());
BEGIN
    WHILE cardinality(process_ids) > 0 LOOP
        PERFORM pg_stat_clear_snapshot();
        process_ids := ARRAY(
            SELECT pid FROM unnest(process_ids) AS process_id, pg_stat_get_activity(process_id)
            WHERE state = 'disabled' OR state = 'active' AND query_start <= start_time
                AND query !~ '^(COMMIT|PREPARE TRANSACTION|SELECT (\* FROM )?pgrekey\.)'
                AND (wait_event_type IS DISTINCT FROM 'Lock' OR query ~* '\m(insert|copy)\M'));
        EXIT WHEN cardinality(process_ids) = 0;
        IF clock_timestamp() - start_time > current_setting('lock_timeout')::interval THEN
            RAISE lock_not_available USING MESSAGE = format('a running statement uses sequence %s', target::regclass);
        END IF;
        PERFORM pg_sleep(0.001);
    END LOOP;
END $$;

-- Keeps the sequence that fills a column from issuing the first value of any of keys, except a sentinel (sequence.ComputeFirstSentinel).
-- Afterwards each such value that it has issued is in the indexes. A distance of over max_call_count values locks the sequence.
CREATE OR REPLACE FUNCTION pgrekey.skip_supplied_values(table_name text, column_name text, keys jsonb, max_call_count integer)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    filled oid := table_name::regclass;
    target oid := pg_get_serial_sequence(table_name, column_name)::regclass;
    definition record;
    present_value numeric;
    is_called boolean;
    supplied numeric;
    is_in_class boolean;
    replication_role text := current_setting('session_replication_role');
BEGIN
    SELECT seqrelid, seqmin, seqincrement, seqcache, CASE WHEN attlen > 0 THEN ~(-1::bigint << (8 * attlen - 1)) END AS type_max,
        least(seqmax, (SELECT end_value - 1 FROM pgrekey.sequence_interval WHERE sequence_oid = seqrelid AND NOT EXISTS (
            SELECT FROM pgrekey.altered_sequence WHERE relation = seqrelid AND stage <> 'inherited'))) AS end_value
    INTO definition
    FROM pg_attribute JOIN pg_sequence ON seqrelid = coalesce((
        SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjsubid = 0
            AND objid = (SELECT oid FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum))), target)
    WHERE attrelid = filled AND attname = column_name::name;
    target := definition.seqrelid;
    IF target IS NULL THEN
        RETURN;
    END IF;
    SELECT * INTO present_value, is_called FROM pgrekey.read_sequence(target);
    SELECT max(value), bool_or(mod(value - present_value, definition.seqincrement) = 0) INTO supplied, is_in_class
    FROM jsonb_array_elements(keys) AS listed (key), CAST(substring(key ->> 0 FROM '^-?\d+') AS numeric) AS value
    WHERE value BETWEEN definition.seqmin AND least(definition.end_value, definition.type_max / 16 * 15 - 1);
    IF supplied IS NULL OR supplied < present_value AND NOT is_in_class THEN
        RETURN;
    ELSIF supplied > definition.end_value - div(definition.end_value - present_value, 16)
        AND (definition.end_value >= definition.type_max) IS NOT TRUE THEN
        RAISE EXCEPTION 'sequence % would have to skip almost all its remaining values, so as not to repeat the supplied value %',
            target::regclass, supplied USING ERRCODE = 'feature_not_supported', HINT = 'Supply a lower value, or pass --assume-unique.';
    END IF;
    IF supplied >= present_value + is_called::integer OR definition.seqcache > 1 THEN
        -- The position itself must reach the value, because cuts and changes of class continue from the positions.
        supplied := least(supplied + definition.seqincrement - 1, greatest(supplied, definition.end_value - definition.seqincrement));
        -- Any owner can name any sequence in a default, so that owner or the writer must also be allowed to use the sequence.
        IF NOT EXISTS (SELECT FROM pg_roles, pg_class AS filled_table
                       WHERE filled_table.oid = filled AND pg_has_role(session_user, pg_roles.oid, 'MEMBER')
                           AND has_any_column_privilege(pg_roles.oid, filled, 'INSERT, UPDATE')
                           AND (has_sequence_privilege(relowner, target, 'USAGE, UPDATE')
                                OR has_sequence_privilege(pg_roles.oid, target, 'USAGE, UPDATE'))) THEN
            RAISE insufficient_privilege
                USING MESSAGE = format('permission denied to advance sequence %s past a supplied value', target::regclass);
        END IF;
        -- Only ALTER SEQUENCE discards the values that other sessions have cached. Without a cache it is not needed again.
        IF definition.seqcache > 1 OR NOT pgrekey.consume_sequence(target, supplied::bigint, max_call_count, false) THEN
            PERFORM set_config('session_replication_role', 'replica', true); -- No event trigger may fire.
            EXECUTE format('ALTER SEQUENCE %s CACHE 1', target::regclass);
            PERFORM pgrekey.restart_sequence(target, supplied::bigint);
            PERFORM set_config('session_replication_role', replication_role, true);
        END IF;
        DISCARD SEQUENCES; -- currval must not return a skipped value.
    END IF;
    PERFORM pgrekey.wait_for_drawn_values(target) WHERE is_in_class;
    -- The commit must wait until the standbys have the position, also if an uncommitted transaction has advanced it.
    PERFORM pg_logical_emit_message(true, 'pgrekey_sequence', '');
END $$;
