-- The fence: which ranges this shard may read and write. All state is
-- transactional, so it rolls back, replicates and recovers like any other row.
--
-- A writer, for each range that it modifies:
--   1. takes the range's advisory lock in shared mode, without waiting;
--   2. reads the range's row, at READ COMMITTED with a snapshot taken after 1;
--   3. at higher isolation levels, raises 40001 if the row has changed since
--      the transaction's snapshot.
-- A freeze takes the same advisory lock in exclusive mode. The class is 1380339267,
-- and the object is the range. The negative objects of that class are:
--   -1  the whole shard (install.go)
--   -2  a step of the workflow (step.go)
--   -3  the liveness of a migration's router (migration/liveness.go)
--   -4  the schema version (migration.go)
--   -7  writes to reference tables (reference.go)
--   -9  the lookup entries that routers queue (lookup/schema.sql)
--
-- The SQLSTATE values are described in assertion.go.

CREATE SCHEMA IF NOT EXISTS pgrekey;
GRANT USAGE ON SCHEMA pgrekey TO PUBLIC;
-- The application may have revoked this default for the whole database.
ALTER DEFAULT PRIVILEGES IN SCHEMA pgrekey GRANT EXECUTE ON FUNCTIONS TO PUBLIC;

-- One row. The bitmaps summarize range_state and are null outside a move.
CREATE TABLE IF NOT EXISTS pgrekey.shard_state (
    format_version integer NOT NULL,
    -- The map epoch at which the shard last gained a range or changed its set of ranges.
    epoch bigint NOT NULL,
    -- The layout that defines the ranges.
    range_layout_id integer,
    -- The ranges that the shard can own.
    assigned varbit,
    -- The ranges whose mode is 'serving' or 'frozen'.
    readable varbit
) WITH (fillfactor = 10);
ALTER TABLE pgrekey.shard_state ALTER assigned SET STORAGE MAIN, ALTER readable SET STORAGE MAIN;

-- One row for each assigned range of a running move.
CREATE TABLE IF NOT EXISTS pgrekey.range_state (
    range_index integer PRIMARY KEY,
    mode text NOT NULL CHECK (mode IN ('serving', 'frozen', 'closed')),
    -- 4 * cut id + step. Every change of mode raises it, which refuses late commands.
    version bigint NOT NULL,
    -- The map epoch at which the shard last became the owner.
    epoch bigint NOT NULL
) WITH (fillfactor = 50);

GRANT SELECT ON pgrekey.shard_state, pgrekey.range_state TO PUBLIC;

-- One row: the newest copy of the map that has reached this shard. Package mapcopy maintains it.
CREATE TABLE IF NOT EXISTS pgrekey.map_copy (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    -- This shard's name. It is empty, and content is null, until the first copy.
    shard text NOT NULL DEFAULT '',
    version bigint NOT NULL DEFAULT 0,
    -- The gzip of the JSON of a maprestore.Copy.
    content bytea,
    -- The epoch of the last restored map. Copies and steps of cuts from earlier epochs are refused.
    restored_epoch bigint NOT NULL DEFAULT 0
);
INSERT INTO pgrekey.map_copy DEFAULT VALUES ON CONFLICT DO NOTHING;

-- One row, which each new connection to an attached server reads. See shardmap.Map.CheckShardIdentity.
CREATE TABLE IF NOT EXISTS pgrekey.shard_identity (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    cluster_id text NOT NULL DEFAULT '',
    shard text NOT NULL DEFAULT ''
);
INSERT INTO pgrekey.shard_identity DEFAULT VALUES ON CONFLICT DO NOTHING;
GRANT SELECT ON pgrekey.shard_identity TO PUBLIC;

-- Returns true, or raises unless the shard serves reads of the one range, of the
-- set of ranges or, if both are null, of all its ranges, and became their owner
-- no later than router_epoch. STABLE, so that it uses the caller's snapshot.
CREATE OR REPLACE FUNCTION pgrekey.assert_readable(router_epoch bigint, asserted_range integer, asserted_ranges varbit)
RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    IF asserted_range IS NOT NULL THEN
        PERFORM FROM pgrekey.range_state
        WHERE range_index = asserted_range AND mode <> 'closed' AND epoch <= router_epoch;
    ELSIF asserted_ranges IS NULL THEN
        PERFORM FROM pgrekey.shard_state
        WHERE epoch <= router_epoch AND readable IS NOT DISTINCT FROM assigned;
    ELSE
        PERFORM FROM pgrekey.shard_state
        WHERE CASE WHEN epoch <= router_epoch AND length(readable) = length(asserted_ranges)
                   THEN readable & asserted_ranges = asserted_ranges END;
    END IF;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'this shard does not serve the request at map epoch %', router_epoch USING ERRCODE = 'PR001';
    END IF;
    RETURN pgrekey.assert_postmaster_alive();
END $$;

DROP FUNCTION IF EXISTS pgrekey.lock_state_row(integer);

-- Reports whether the fence has changed since the caller's snapshot. Every change of range_state also updates shard_state.
-- currtid2 follows the row's versions in a new snapshot. Unlike FOR SHARE it writes nothing, so it creates no multixact.
CREATE OR REPLACE FUNCTION pgrekey.is_snapshot_stale() RETURNS boolean LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN (SELECT pg_catalog.tidne(pg_catalog.currtid2('pgrekey.shard_state', ctid), ctid) FROM pgrekey.shard_state);
END $$;

-- Step 3 of the write protocol, for a row whose xmax is set. A lock or an aborted update also leaves an xmax.
CREATE OR REPLACE FUNCTION pgrekey.refuse_stale_snapshot() RETURNS void LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    IF pgrekey.is_snapshot_stale() THEN
        PERFORM pgrekey.raise_refusal('40001', 'the fence of this shard has changed since the snapshot of the transaction');
    END IF;
END $$;

-- Runs the write protocol for one range and returns true, or raises. A null
-- router_epoch accepts any epoch. A range that is not owned raises
-- unowned_sqlstate. Must remain VOLATILE, for the new snapshot of step 2.
CREATE OR REPLACE FUNCTION pgrekey.lock_range(locked_range integer, router_epoch bigint DEFAULT NULL, unowned_sqlstate text DEFAULT 'PR001')
RETURNS boolean LANGUAGE plpgsql VOLATILE COST 10000 AS $$
DECLARE
    range_mode text;
    row_xmax xid;
BEGIN
    -- Waiting here while holding row locks would block the writers of other ranges.
    IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1380339267, locked_range) THEN
        PERFORM pgrekey.raise_refusal('PR002', pg_catalog.format('range %s is being frozen', locked_range));
    END IF;
    SELECT mode, xmax INTO range_mode, row_xmax FROM pgrekey.range_state
    WHERE range_index = locked_range AND epoch <= coalesce(router_epoch, epoch);
    IF range_mode = 'frozen' THEN
        PERFORM pgrekey.raise_refusal('PR002', pg_catalog.format('range %s is frozen', locked_range));
    ELSIF range_mode IS DISTINCT FROM 'serving' THEN
        PERFORM pgrekey.raise_refusal(unowned_sqlstate, pg_catalog.format('this shard does not own range %s', locked_range));
    END IF;
    -- xmax is read from the tuple header, so it is independent of the snapshot.
    IF row_xmax <> '0'::xid THEN
        IF pg_catalog.current_setting('transaction_isolation') <> 'read committed' THEN
            PERFORM pgrekey.refuse_stale_snapshot();
        END IF;
    END IF;
    -- The row trigger need not repeat the lock of a router's filter; see fencesql.LockedRangeSetting.
    RETURN router_epoch IS NULL OR pg_catalog.set_config('pgrekey.locked_range', locked_range::text, true) IS NOT NULL;
END $$;

-- Precedes a write or a locking read in its transaction, with the arguments of
-- assert_readable. It locks the one range or the whole shard. It does not lock
-- a set of ranges: there the statement's filter and the row trigger lock the ranges that are written.
CREATE OR REPLACE FUNCTION pgrekey.assert_writable(router_epoch bigint, asserted_range integer, asserted_ranges varbit)
RETURNS boolean LANGUAGE plpgsql VOLATILE AS $$
DECLARE
    is_in_move boolean;
    row_xmax xid;
BEGIN
    IF asserted_range IS NOT NULL THEN
        RETURN pgrekey.lock_range(asserted_range, router_epoch);
    ELSIF asserted_ranges IS NOT NULL THEN
        RETURN pgrekey.assert_readable(router_epoch, NULL, asserted_ranges);
    END IF;
    IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1380339267, -1) THEN
        RAISE EXCEPTION 'a range of this shard is being frozen' USING ERRCODE = 'PR002';
    END IF;
    SELECT assigned IS NOT NULL, xmax INTO is_in_move, row_xmax FROM pgrekey.shard_state WHERE epoch <= router_epoch;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'this shard does not serve the request at map epoch %', router_epoch USING ERRCODE = 'PR001';
    END IF;
    IF is_in_move THEN
        IF EXISTS (SELECT FROM pgrekey.range_state WHERE mode <> 'serving') THEN
            RAISE EXCEPTION 'this shard does not serve the request at map epoch %', router_epoch USING ERRCODE = 'PR001';
        END IF;
    END IF;
    IF row_xmax <> '0'::xid THEN
        IF pg_catalog.current_setting('transaction_isolation') <> 'read committed' THEN
            PERFORM pgrekey.refuse_stale_snapshot();
        END IF;
    END IF;
    RETURN true;
END $$;

-- The write transactions of the running move that bypassed the routers. Each has its own row, so that no writer waits for another.
-- process_id is also the object of its lock in class 1380339269, which shows the transaction before its commit.
CREATE TABLE IF NOT EXISTS pgrekey.direct_write (
    client text,
    process_id integer,
    transaction_count bigint NOT NULL,
    last_time timestamptz NOT NULL,
    PRIMARY KEY (client, process_id)
) WITH (fillfactor = 30);

-- Records the write of a client that bypasses the routers and returns true, or raises if a cut has begun: from then on
-- the client cannot know the owner of a row. The range locks alone protect the later rows of an admitted transaction.
CREATE OR REPLACE FUNCTION pgrekey.admit_direct_write() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    process_id_limit CONSTANT integer := 1 << 22;
    is_first_write CONSTANT boolean := coalesce(current_setting('pgrekey.admission_time', true), '') = '';
    lock_object integer := pg_backend_pid();
BEGIN
    IF is_first_write AND EXISTS (SELECT FROM pgrekey.range_state WHERE version % 4 <> 3) THEN
        PERFORM pgrekey.raise_refusal('PR004',
            'this shard accepts writes only from a pgrekey router, because the cutover of a move has begun', 'Connect to a router.');
    END IF;
    -- A transaction that the session has prepared keeps its lock and its row.
    WHILE NOT pg_try_advisory_xact_lock(1380339269, lock_object) LOOP
        lock_object := lock_object + process_id_limit;
    END LOOP;
    INSERT INTO pgrekey.direct_write
    VALUES (format('role %I with application_name %L from %s', session_user, current_setting('application_name'),
                   coalesce(host(inet_client_addr()), 'a Unix socket')), lock_object, 1, clock_timestamp())
    ON CONFLICT (client, process_id)
    DO UPDATE SET transaction_count = direct_write.transaction_count + is_first_write::integer, last_time = excluded.last_time;
    RETURN set_config('pgrekey.admission_time', pgrekey.format_admission_time(), true) IS NOT NULL;
END $$;

-- A transaction is recorded again when this value has changed, which is once in a second.
CREATE OR REPLACE FUNCTION pgrekey.format_admission_time() RETURNS text LANGUAGE sql
RETURN pg_catalog.date_part('epoch', pg_catalog.clock_timestamp())::bigint::text;

CREATE OR REPLACE FUNCTION pgrekey.get_administrator() RETURNS name LANGUAGE sql STABLE SECURITY DEFINER RETURN current_user;

-- Statement trigger for operations that logical decoding does not carry to the other layout.
CREATE OR REPLACE FUNCTION pgrekey.refuse_statement() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgrekey.raise_refusal('PR004',
        pg_catalog.format('%s on table %s.%s is not allowed during a move or on a retired shard', TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME));
END $$;

-- Row trigger for an update that changes the row identity. Logical decoding
-- omits unchanged out-of-line values, but the follower must insert the whole
-- row under its new identity. Building a composite value inlines them, so the
-- update stores them again and the log contains them.
CREATE OR REPLACE FUNCTION pgrekey.inline_toasted_values() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RETURN ROW(NEW.*);
END $$;

-- Sets the mode of each assigned range in ranges whose version is below new_version
-- and, unless required_version is null, equal to it. Returns true if all are then at
-- new_version. A null owner_epoch keeps the epoch. Every call emits a message,
-- so that the commit of a repeated call also waits for the standbys.
CREATE OR REPLACE FUNCTION pgrekey.set_mode(ranges integer[], new_mode text, new_version bigint, required_version bigint,
                                            owner_epoch bigint, OUT is_accepted boolean, OUT barrier pg_lsn)
LANGUAGE plpgsql AS $$
BEGIN
    -- Serializes the changes of mode, so that each summary includes the previous one.
    PERFORM FROM pgrekey.shard_state FOR NO KEY UPDATE;
    IF new_version < (SELECT 4 * restored_epoch FROM pgrekey.map_copy) THEN
        ranges := '{}';
    END IF;
    UPDATE pgrekey.range_state SET mode = new_mode, version = new_version, epoch = coalesce(owner_epoch, epoch)
    WHERE range_index = ANY (ranges) AND version < new_version AND version = coalesce(required_version, version);
    IF FOUND THEN
        UPDATE pgrekey.shard_state SET epoch = greatest(epoch, owner_epoch),
            readable = CASE WHEN new_mode = 'closed' THEN readable & ~changed.mask ELSE readable | changed.mask END
        FROM (SELECT bit_or(set_bit(assigned # assigned, range_index, 1)) AS mask
              FROM pgrekey.shard_state, pgrekey.range_state
              WHERE range_index = ANY (ranges) AND version = new_version) AS changed;
    END IF;
    SELECT coalesce(bool_and(version = new_version AND mode = new_mode), false) INTO is_accepted
    FROM pgrekey.range_state WHERE range_index = ANY (ranges);
    barrier := pg_catalog.pg_logical_emit_message(true, 'pgrekey', new_mode);
END $$;

-- Waits for the in-flight writers of ranges, then freezes them. Every write to
-- them has its commit record before the returned barrier. statement_timeout bounds the wait.
CREATE OR REPLACE FUNCTION pgrekey.freeze_ranges(ranges integer[], new_version bigint, OUT is_accepted boolean, OUT barrier pg_lsn)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_catalog.pg_advisory_xact_lock(1380339267, lock_object) FROM unnest(-1 || ranges) AS lock_object;
    SELECT * INTO is_accepted, barrier FROM pgrekey.set_mode(ranges, 'frozen', new_version, NULL, NULL);
END $$;

REVOKE EXECUTE ON FUNCTION pgrekey.set_mode, pgrekey.freeze_ranges FROM PUBLIC;
