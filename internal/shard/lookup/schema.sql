-- The lookup indexes of one layout. An entry says that a range can have a row
-- whose indexed value has some hash. The package comment has the invariant.

-- The entries that FindIndexShard assigns to this shard. They are never deleted.
CREATE TABLE IF NOT EXISTS pgrekey.lookup_entry (
    value_hash bigint,
    range_index integer,
    PRIMARY KEY (value_hash, range_index)
);

-- The entries for this shard's rows that are known to be durable on their index shard.
-- Neither this table nor the next has a unique index, so that no writer waits for another.
CREATE TABLE IF NOT EXISTS pgrekey.lookup_receipt (value_hash bigint NOT NULL, range_index integer NOT NULL);
CREATE INDEX IF NOT EXISTS lookup_receipt_index ON pgrekey.lookup_receipt (value_hash, range_index);

-- The entries that their index shard may lack: those of this shard's follower rows, and those for a shard with a shardmap.IndexOutage.
CREATE TABLE IF NOT EXISTS pgrekey.lookup_queue (value_hash bigint NOT NULL, range_index integer NOT NULL, needs_receipt boolean NOT NULL);
CREATE INDEX IF NOT EXISTS lookup_queue_index ON pgrekey.lookup_queue (value_hash, range_index);

-- Returns true, or raises unless the entry of a written row will be durable before the row is served.
-- Sequential scans are disabled because a plan for an empty table would be cached.
CREATE OR REPLACE FUNCTION pgrekey.require_lookup_entry(entry_hash bigint, entry_range integer, uses_receipt boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF uses_receipt THEN
        PERFORM FROM pgrekey.lookup_receipt WHERE value_hash = entry_hash AND range_index = entry_range LIMIT 1;
        IF FOUND THEN
            RETURN true;
        END IF;
    END IF;
    IF current_setting('pgrekey.reports_lookup_entries', true) = 'on' THEN
        -- The router stores the entry before it commits this transaction. client_min_messages cannot hide INFO.
        RAISE INFO '% %', entry_hash, entry_range USING ERRCODE = 'PR010';
        -- A receipt without its entry would hide later rows from lookups, so only a router can store one.
        IF uses_receipt THEN
            INSERT INTO pgrekey.lookup_receipt SELECT entry_hash, entry_range
            WHERE pgrekey.is_proof_valid('receipt', current_setting('pgrekey.receipt_proof', true));
        END IF;
    ELSIF current_setting('session_replication_role') = 'replica' AND EXISTS (SELECT FROM pgrekey.shard_state WHERE range_layout_id IS NOT NULL) THEN
        -- An applier writes only follower rows. The cut that opens their range first flushes the queue.
        INSERT INTO pgrekey.lookup_queue SELECT entry_hash, entry_range, uses_receipt
        WHERE NOT EXISTS (SELECT FROM pgrekey.lookup_queue WHERE value_hash = entry_hash AND range_index = entry_range);
    ELSE
        PERFORM pgrekey.raise_refusal('PR010',
            'the written row needs a new entry in a lookup index, which only a statement through a pgrekey router can create',
            'Connect to a router, and do not write the row from a deferred trigger.');
    END IF;
    RETURN true;
END $$;

-- Before format version 5, these functions took no proof.
DROP FUNCTION IF EXISTS pgrekey.find_lookup_ranges(bigint, varbit, bigint[]), pgrekey.add_lookup_entries(bigint[], integer[]);

-- Returns the ranges of the entries with hashes. The first arguments are those of assert_readable,
-- which refuses a router that does not know the latest change of ownership. STABLE, so that both use one snapshot.
-- Only a refusal calls that function, whose plans each change of search_path discards. Its check of the postmaster is
-- not needed, because an entry that a failover can lose only adds a shard.
CREATE OR REPLACE FUNCTION pgrekey.find_lookup_ranges(router_epoch bigint, asserted_ranges varbit, hashes bigint[], proof text) RETURNS SETOF integer
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    PERFORM FROM pgrekey.shard_state WHERE epoch <= router_epoch AND CASE
        WHEN asserted_ranges IS NULL THEN readable IS NOT DISTINCT FROM assigned
        WHEN length(readable) = length(asserted_ranges) THEN readable & asserted_ranges = asserted_ranges END;
    IF (FOUND OR pgrekey.assert_readable(router_epoch, NULL, asserted_ranges)) AND pgrekey.is_proof_valid('lookup', proof) THEN
        RETURN QUERY SELECT range_index FROM pgrekey.lookup_entry WHERE value_hash = ANY (hashes);
    ELSE
        PERFORM pgrekey.refuse_proof('read a lookup index');
    END IF;
END $$;

-- Adds entries in a fixed order, which prevents deadlocks. The message makes the commit wait for the
-- standbys even if every entry exists: one can be visible without being replicated.
CREATE OR REPLACE FUNCTION pgrekey.add_lookup_entries(hashes bigint[], ranges integer[], proof text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF NOT (pg_has_role(session_user, current_user, 'USAGE') OR pgrekey.is_proof_valid('lookup', proof)) THEN
        PERFORM pgrekey.refuse_proof('add entries to a lookup index');
    END IF;
    INSERT INTO pgrekey.lookup_entry SELECT * FROM unnest(hashes, ranges) ORDER BY 1, 2 ON CONFLICT DO NOTHING;
    PERFORM pg_logical_emit_message(true, 'pgrekey', 'lookup');
END $$;

-- Replaces add_lookup_entries for the entries of this shard's rows whose index shard is absent. RaiseEpochs takes
-- the lock exclusively, so a later flush of the queue finds every entry of a router with an earlier map.
CREATE OR REPLACE FUNCTION pgrekey.queue_lookup_entries(hashes bigint[], ranges integer[], proof text, router_epoch bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pgrekey.is_proof_valid('lookup', proof) THEN
        PERFORM pgrekey.refuse_proof('queue entries of a lookup index');
    END IF;
    PERFORM pg_advisory_xact_lock_shared(1380339267, -9);
    IF NOT EXISTS (SELECT FROM pgrekey.shard_state WHERE epoch <= router_epoch) THEN
        RAISE EXCEPTION 'this shard does not queue lookup entries at map epoch %', router_epoch USING ERRCODE = 'PR001';
    END IF;
    INSERT INTO pgrekey.lookup_queue SELECT *, false FROM unnest(hashes, ranges);
END $$;
