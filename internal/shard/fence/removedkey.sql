-- removedkey.go describes the protocol.

-- One row for each row of table_name that a transaction has deleted, moved to another shard, or given another assumed key.
CREATE TABLE IF NOT EXISTS pgrekey.removed_key (
    transaction_id xid8 NOT NULL,
    root_name text NOT NULL,
    table_name text NOT NULL,
    -- The text of each input column of the table's assumed keys, by name. It is null if the values are unknown.
    key_values jsonb,
    -- True if the same transaction stores the same values on another shard, or keeps them here.
    is_moved boolean NOT NULL,
    logged_at timestamptz NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);
CREATE INDEX IF NOT EXISTS removed_key_index ON pgrekey.removed_key (transaction_id);
ALTER TABLE pgrekey.removed_key REPLICA IDENTITY FULL;

-- The highest transaction_id that prune_removed_keys has deleted.
CREATE TABLE IF NOT EXISTS pgrekey.removed_key_horizon (transaction_id xid8 PRIMARY KEY) WITH (vacuum_truncate = false);

-- The row trigger calls it as the client. A false entry can only make a concurrent statement start over.
CREATE OR REPLACE FUNCTION pgrekey.log_removed_key(root_name text, table_name text, column_names text[], column_values text[], is_moved boolean)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgrekey.removed_key VALUES (pg_current_xact_id(), root_name, table_name,
        CASE WHEN pg_column_size(column_values) <= 1048576 THEN jsonb_object(column_names, column_values) END, is_moved, clock_timestamp());
    RETURN true;
END $$;

-- Returns the entries that the caller's snapshot has and the earlier snapshot lacks. A restored dump can have IDs in the future.
-- It skips the IDs of running transactions, whose invisible entries each call would otherwise read.
CREATE OR REPLACE FUNCTION pgrekey.select_removed_keys(snapshot pg_snapshot) RETURNS SETOF pgrekey.removed_key LANGUAGE sql STABLE AS $$
    SELECT * FROM pgrekey.removed_key
    WHERE transaction_id >= pg_snapshot_xmax(snapshot) AND transaction_id < pg_snapshot_xmax(pg_current_snapshot())
    UNION ALL SELECT * FROM pgrekey.removed_key WHERE transaction_id = ANY (ARRAY(
        SELECT running_id FROM pg_snapshot_xip(snapshot) AS running_id WHERE pg_visible_in_snapshot(running_id, pg_current_snapshot())))
$$;

-- Returns false if an entry that snapshot lacks can have been deleted. It raises unless the caller is a router, and unless the
-- shard still serves the statement's ranges: the stream of a move removes keys without an entry.
CREATE OR REPLACE FUNCTION pgrekey.check_removed_key_log(router_epoch bigint, asserted_range integer, asserted_ranges varbit,
                                                         proof text, snapshot pg_snapshot) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pgrekey.is_proof_valid('lookup', proof) THEN
        PERFORM pgrekey.refuse_proof('read the removed keys');
    END IF;
    RETURN pgrekey.assert_readable(router_epoch, asserted_range, asserted_ranges) AND NOT EXISTS (
        SELECT FROM pgrekey.removed_key_horizon
        WHERE transaction_id >= pg_snapshot_xmin(snapshot) AND transaction_id < pg_snapshot_xmax(pg_current_snapshot()));
END $$;

-- ListRemovedKeys describes the result.
CREATE OR REPLACE FUNCTION pgrekey.list_removed_keys(bigint, integer, varbit, proof text, snapshot pg_snapshot, root_names jsonb,
                                                     includes_moved boolean, max_byte_count integer)
RETURNS TABLE (listed_table text, key_list text) LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan SET jit = off
SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
    IF NOT pgrekey.check_removed_key_log($1, $2, $3, proof, snapshot) THEN
        RETURN NEXT;
        RETURN;
    END IF;
    -- The LIMIT allows for the shortest possible text, so that it omits entries only beyond max_byte_count.
    RETURN QUERY
    SELECT table_name, CASE WHEN bool_and(key_text IS NOT NULL AND byte_count <= max_byte_count)
                            THEN string_agg(key_text, ',') FILTER (WHERE byte_count <= max_byte_count) END
    FROM (SELECT table_name, key_values::text AS key_text,
              sum(greatest(octet_length(key_values::text), 8)) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count
          FROM pgrekey.select_removed_keys(snapshot) WHERE root_names ? root_name AND (includes_moved OR NOT is_moved)
          LIMIT max_byte_count / 8 + 1) AS entry
    GROUP BY table_name;
END $$;

-- Deletes the entries that are older than min_age and precede every running transaction, so that a new snapshot passes the horizon.
CREATE OR REPLACE FUNCTION pgrekey.prune_removed_keys(min_age interval, max_entry_count integer) RETURNS bigint LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    deleted_count bigint;
    max_deleted_id xid8;
BEGIN
    WITH deleted AS (
        DELETE FROM pgrekey.removed_key WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM pgrekey.removed_key WHERE transaction_id < pg_snapshot_xmin(pg_current_snapshot()) AND logged_at <= now() - min_age
            ORDER BY transaction_id LIMIT max_entry_count))
        RETURNING transaction_id)
    SELECT count(*), max(transaction_id) INTO deleted_count, max_deleted_id FROM deleted;
    IF deleted_count > 0 THEN
        DELETE FROM pgrekey.removed_key_horizon WHERE transaction_id < max_deleted_id;
        INSERT INTO pgrekey.removed_key_horizon VALUES (max_deleted_id) ON CONFLICT DO NOTHING;
    END IF;
    RETURN deleted_count;
END $$;
