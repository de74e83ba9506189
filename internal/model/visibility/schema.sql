-- visibility.go describes the protocol. A peer is the Shard number of another participant of a transaction.
-- A relocation also stores a tag for peer -1, and record_transfer_epoch one for peer -2. These peers are in no statement.

-- The tags that commit_summary does not include yet.
CREATE TABLE IF NOT EXISTS pgrekey.commit_tag (
    transaction_id xid8,
    peer integer,
    tag bigint NOT NULL,
    epoch bigint NOT NULL,
    PRIMARY KEY (transaction_id, peer)
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);

-- One row, for the transactions before next_id, except open_ids.
-- These bounds let an index scan skip the dead rows of both tables, of which an old snapshot can retain millions.
CREATE TABLE IF NOT EXISTS pgrekey.commit_summary (
    generation bigint PRIMARY KEY,
    next_id xid8 NOT NULL,
    open_ids xid8[] NOT NULL,
    -- In ascending order.
    peers integer[] NOT NULL,
    -- The XOR of the tags of all peers up to each, so that two elements give that of an interval of peers.
    prefix_tags bigint[] NOT NULL,
    -- The highest epoch of each peer, and of all.
    epochs bigint[] NOT NULL,
    max_epoch bigint NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false, toast_tuple_target = 8160);
INSERT INTO pgrekey.commit_summary SELECT 0, '0', '{}', '{}', '{}', '{}', 0 WHERE NOT EXISTS (SELECT FROM pgrekey.commit_summary);

-- The residues of partial transactions that the operator has acknowledged after a restore.
CREATE TABLE IF NOT EXISTS pgrekey.cancelled_residue (residue bigint PRIMARY KEY);

-- The ID of the last transaction that began to commit a write to a reference table. A sequence, so that it is visible before the commit.
CREATE SEQUENCE IF NOT EXISTS pgrekey.reference_writer;
-- Every step exceeds the maximum, so the nextval of a member of pg_write_all_data cannot change the value. Routers refuse setval.
ALTER SEQUENCE pgrekey.reference_writer INCREMENT 9223372036854775807;

GRANT SELECT ON pgrekey.commit_tag, pgrekey.commit_summary, pgrekey.reference_writer TO PUBLIC;

-- Returns the text of a Report for the caller's snapshot. shards has the shards of the statement.
CREATE OR REPLACE FUNCTION pgrekey.format_commit_report(shards int4multirange, router_epoch bigint DEFAULT NULL) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    summary pgrekey.commit_summary;
    shared_tags bigint;
    digest bigint;
    outside_epoch bigint;
    relocation_digest bigint;
BEGIN
    SELECT * INTO summary FROM pgrekey.commit_summary ORDER BY generation DESC LIMIT 1;
    IF pg_catalog.cardinality(summary.peers) = 0 THEN
        PERFORM FROM pgrekey.commit_tag LIMIT 1;
        IF NOT FOUND THEN
            RETURN '0 0 0 0'; -- The shard has had no transaction with another.
        END IF;
    END IF;
    SELECT coalesce(pg_catalog.bit_xor(tag) FILTER (WHERE peer <@ shards), 0) # (
            SELECT coalesce(pg_catalog.bit_xor(coalesce(summary.prefix_tags[pg_catalog.width_bucket(lower(span) - 1, summary.peers)], 0)
                # coalesce(summary.prefix_tags[pg_catalog.width_bucket(upper(span) - 1, summary.peers)], 0)), 0)
            FROM (SELECT pg_catalog.unnest(shards) AS span) AS spans),
        coalesce(pg_catalog.bit_xor(tag), 0) # coalesce(summary.prefix_tags[pg_catalog.cardinality(summary.peers)], 0),
        coalesce(pg_catalog.max(epoch) FILTER (WHERE NOT peer <@ shards), 0),
        coalesce(pg_catalog.bit_xor(tag) FILTER (WHERE peer = -1), 0)
            # coalesce(summary.prefix_tags[pg_catalog.width_bucket(-1, summary.peers)], 0)
    INTO shared_tags, digest, outside_epoch, relocation_digest
    FROM (SELECT peer, tag, epoch FROM pgrekey.commit_tag WHERE transaction_id >= summary.next_id
          UNION ALL SELECT peer, tag, epoch FROM pgrekey.commit_tag WHERE transaction_id = ANY (summary.open_ids)) AS entry;
    IF summary.max_epoch > router_epoch THEN
        SELECT greatest(outside_epoch, pg_catalog.max(epoch)) INTO outside_epoch
        FROM unnest(summary.peers, summary.epochs) AS entry (peer, epoch) WHERE NOT peer <@ shards;
    END IF;
    RETURN pg_catalog.format('%s %s %s %s', shared_tags, digest, outside_epoch, relocation_digest);
END $$;

-- turn.go describes the two locks. The wait is for the statement's own work on other shards, so no lock_timeout applies.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_turn(turn_key integer) RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM pg_catalog.pg_advisory_xact_lock_shared(1380339291, turn_key);
    IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1380339291, -turn_key) THEN
        RAISE EXCEPTION 'the router has withdrawn the statement' USING ERRCODE = 'PR002';
    END IF;
    RAISE no_data_found; -- Releases the locks.
EXCEPTION WHEN no_data_found THEN
END $$;

-- Returns true, and sends the report of the caller's snapshot if the transaction has asked for it. INFO always reaches the client.
CREATE OR REPLACE FUNCTION pgrekey.report_commits() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    shards text := pg_catalog.current_setting('pgrekey.statement_shards', true);
BEGIN
    IF shards <> '' THEN
        RAISE INFO '%', pgrekey.format_commit_report(shards::int4multirange, pg_catalog.current_setting('pgrekey.router_epoch')::bigint)
            USING ERRCODE = 'PR031', DETAIL = pg_catalog.pg_current_snapshot();
        IF pg_catalog.current_setting('pgrekey.turn_key', true) <> '' THEN
            PERFORM pgrekey.wait_for_turn(pg_catalog.current_setting('pgrekey.turn_key')::integer);
        END IF;
    END IF;
    RETURN true;
END $$;

-- Is report_commits with Report.ViewDigest.
CREATE OR REPLACE FUNCTION pgrekey.report_view_digest(view_digest bigint) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    shards text := pg_catalog.current_setting('pgrekey.statement_shards', true);
BEGIN
    IF shards <> '' THEN
        RAISE INFO '% %', pgrekey.format_commit_report(shards::int4multirange, pg_catalog.current_setting('pgrekey.router_epoch')::bigint),
            view_digest USING ERRCODE = 'PR031', DETAIL = pg_catalog.pg_current_snapshot();
    END IF;
    RETURN true;
END $$;

-- The text of a snapshot changes only when a transaction ends, because its upper bound follows the latest one that has ended.
CREATE OR REPLACE FUNCTION pgrekey.assert_snapshot(expected_snapshot text) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_catalog.pg_current_snapshot()::text <> expected_snapshot THEN
        RAISE EXCEPTION 'a transaction has ended while the statement took its snapshots' USING ERRCODE = 'PR002', TABLE = 'pgrekey_snapshot';
    END IF;
END $$;

-- Follows a write that commits before the router can read a report.
CREATE OR REPLACE FUNCTION pgrekey.assert_commit_digest(expected_digest bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_catalog.split_part(pgrekey.format_commit_report('{}'), ' ', 2)::bigint <> expected_digest THEN
        RAISE EXCEPTION 'a transaction on several shards has committed since the lookup' USING ERRCODE = 'PR002';
    END IF;
END $$;

-- Raises while a transaction is prepared whose committed rows can have reached a shard without its tags: by a cut, if it began
-- to commit before router_epoch, or by a second relocation. The coordinator, which commits first, has the tags if it is one of shards.
-- If shards is null, both causes must apply. The name ends with :EPOCH.COORDINATOR, and then .row_move for a relocation.
CREATE OR REPLACE FUNCTION pgrekey.assert_commits_finished(router_epoch bigint, shards int4multirange) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM pg_catalog.pg_prepared_xact(), LATERAL (
        SELECT gid LIKE '%row_move' AS is_row_move,
            coalesce(substring(gid FROM ':([0-9]{1,18})[.][^:]*$')::bigint, 0) < router_epoch AS precedes_epoch,
            substring(gid FROM ':[0-9]+[.]([0-9]{1,9})[^:]*$')::integer AS coordinator) AS label
    WHERE CASE WHEN gid NOT LIKE 'pgrekey:%' THEN false
               WHEN shards IS NULL THEN is_row_move AND precedes_epoch
               ELSE (is_row_move OR router_epoch > 0 AND precedes_epoch) AND coordinator <@ shards IS NOT TRUE END;
    IF FOUND THEN
        RAISE EXCEPTION 'a transaction whose rows may have changed their shard is still prepared'
            USING ERRCODE = 'PR002', TABLE = 'commit_tag';
    END IF;
END $$;

-- Returns when the transactions that are prepared now have ended, or raises after timeout_ms. It precedes the arrival of rows
-- from another shard, which can have the committed part of one of them. A statement on this shard alone would see only that part.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_prepared(timeout_ms integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := pg_catalog.clock_timestamp() + timeout_ms * interval '1 ms';
    awaited_names text[] := ARRAY(
        SELECT gid FROM pg_catalog.pg_prepared_xact() WHERE gid LIKE 'pgrekey:%'
            AND dbid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()));
BEGIN
    WHILE EXISTS (SELECT FROM pg_catalog.pg_prepared_xact() WHERE gid = ANY (awaited_names)) LOOP
        IF pg_catalog.clock_timestamp() > deadline THEN
            RAISE EXCEPTION 'rows cannot arrive on a shard that has a prepared transaction in doubt' USING ERRCODE = 'PR002';
        END IF;
        PERFORM pg_catalog.pg_sleep(0.001);
    END LOOP;
END $$;

-- A hold is a shared session lock in class 1380339280. Its object is the number of an interval of 0.25 s, so that
-- the hold of a paused router expires. Only progress depends on holds, and so on the clock.
CREATE OR REPLACE FUNCTION pgrekey.compute_hold_interval() RETURNS integer LANGUAGE sql VOLATILE
RETURN (date_part('epoch', clock_timestamp()) * 4)::bigint % 1000000000;

-- Delays the commits that have not been recorded yet, and sends a report with the counts of prepared transactions.
-- The lock is refused while a writer waits for an earlier hold, so overlapping holds cannot starve a writer.
CREATE OR REPLACE FUNCTION pgrekey.hold_commits(shards int4multirange) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    hold_interval integer := pgrekey.compute_hold_interval();
    prepared_count bigint;
    recent_count bigint;
BEGIN
    PERFORM pg_catalog.pg_try_advisory_lock_shared(1380339280, hold_interval),
        pg_catalog.pg_try_advisory_lock_shared(1380339280, hold_interval + 1);
    SELECT count(*), count(*) FILTER (WHERE prepared > pg_catalog.clock_timestamp() - interval '0.25 s') INTO prepared_count, recent_count
    FROM pg_catalog.pg_prepared_xact() WHERE gid LIKE 'pgrekey:%';
    RAISE INFO '% % %', pgrekey.format_commit_report(shards), prepared_count, recent_count USING ERRCODE = 'PR031';
END $$;

CREATE OR REPLACE FUNCTION pgrekey.wait_for_holds() RETURNS void LANGUAGE plpgsql SET lock_timeout = 300 AS $$
BEGIN
    PERFORM pg_catalog.pg_advisory_xact_lock(1380339280, pgrekey.compute_hold_interval());
    RAISE no_data_found; -- Releases the lock.
EXCEPTION WHEN no_data_found OR lock_not_available OR deadlock_detected THEN
END $$;

-- Makes routers hold the new writers of this shard for duration_ms. A waiting request for a fence lock refuses them as the lock itself does,
-- so an open transaction neither delays the hold nor is delayed by it. In a move, the first pass takes the ranges without a writer.
CREATE OR REPLACE FUNCTION pgrekey.hold_writes(duration_ms integer) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + least(duration_ms, 250) * interval '1 ms';
    lock_object integer;
BEGIN
    FOREACH lock_object IN ARRAY ARRAY(
        SELECT range_index FROM (SELECT -1 UNION ALL SELECT range_index FROM pgrekey.range_state WHERE mode = 'serving' OFFSET 0) AS fenced (range_index)
        WHERE NOT pg_try_advisory_xact_lock(1380339267, range_index))
    LOOP
        EXIT WHEN clock_timestamp() >= deadline;
        BEGIN
            PERFORM set_config('lock_timeout', greatest(1, 1000 * date_part('epoch', deadline - clock_timestamp()))::integer::text, true);
            PERFORM pg_advisory_xact_lock(1380339267, lock_object);
        EXCEPTION WHEN lock_not_available THEN
        END;
    END LOOP;
    PERFORM pg_sleep_until(deadline);
END $$;

-- Moves the visible rows of commit_tag into the summary. One statement, so that its bounds are those of the snapshot of the DELETE.
-- A snapshot does not list the caller's transaction, whose tags follow.
CREATE OR REPLACE FUNCTION pgrekey.summarize_commits() RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    summary pgrekey.commit_summary;
BEGIN
    SELECT * INTO summary FROM pgrekey.commit_summary ORDER BY generation DESC LIMIT 1;
    DELETE FROM pgrekey.commit_summary WHERE generation = summary.generation;
    WITH later AS (DELETE FROM pgrekey.commit_tag WHERE transaction_id >= summary.next_id RETURNING peer, tag, epoch),
        concurrent AS (DELETE FROM pgrekey.commit_tag WHERE transaction_id = ANY (summary.open_ids) RETURNING peer, tag, epoch)
    INSERT INTO pgrekey.commit_summary
    SELECT summary.generation + 1, pg_snapshot_xmax(pg_current_snapshot()),
        ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())
              UNION ALL SELECT pg_current_xact_id() WHERE pg_current_xact_id() < pg_snapshot_xmax(pg_current_snapshot())),
        coalesce(array_agg(peer ORDER BY peer), '{}'), coalesce(array_agg(prefix_tag ORDER BY peer), '{}'),
        coalesce(array_agg(epoch ORDER BY peer), '{}'), coalesce(max(epoch), 0)
    FROM (SELECT peer, bit_xor(bit_xor(tag)) OVER (ORDER BY peer) AS prefix_tag, max(epoch) AS epoch
          FROM (TABLE later UNION ALL TABLE concurrent
                UNION ALL SELECT peer, prefix_tag # previous_tag, epoch
                FROM unnest(summary.peers, summary.prefix_tags, 0::bigint || summary.prefix_tags, summary.epochs)
                    AS summarized (peer, prefix_tag, previous_tag, epoch) WHERE peer IS NOT NULL) AS entry
          GROUP BY peer) AS merged;
END $$;

-- Runs on every participant before any of them prepares. seed is random. A summary precedes about every 16th tag,
-- so the repair of a restored peer can always name the last transaction.
CREATE OR REPLACE FUNCTION pgrekey.record_commit(own_shard integer, shards integer[], seed bigint, epoch bigint,
                                                 is_relocation boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF seed % 16 < cardinality(shards) - 1 AND current_setting('transaction_isolation') = 'read committed' THEN
        IF pg_try_advisory_xact_lock(1380339280, -1) THEN
            PERFORM pgrekey.summarize_commits();
        END IF;
    END IF;
    INSERT INTO pgrekey.commit_tag
    SELECT pg_current_xact_id(), peer, hashtextextended(least(own_shard, peer) || ' ' || greatest(own_shard, peer), seed),
        record_commit.epoch
    FROM unnest(shards) AS peer WHERE peer <> own_shard;
    IF is_relocation THEN
        PERFORM pgrekey.wait_for_prepared(5000);
        INSERT INTO pgrekey.commit_tag VALUES (pg_current_xact_id(), -1, seed, 0);
    END IF;
    PERFORM pgrekey.wait_for_holds();
    IF current_setting('pgrekey.reference_role', true) <> '' THEN
        PERFORM setval('pgrekey.reference_writer', pg_current_xact_id()::text::bigint);
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION pgrekey.summarize_commits, pgrekey.record_commit FROM PUBLIC;

-- A tag that its peer lacks would make every later fan-out fail, so the caller must prove that it is a router.
CREATE OR REPLACE FUNCTION pgrekey.record_authorized_commit(proof text, own_shard integer, shards integer[], seed bigint, epoch bigint,
                                                            is_relocation boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pgrekey.is_proof_valid('commit', proof) THEN
        PERFORM pgrekey.refuse_proof('record a commit on several shards');
    END IF;
    PERFORM pgrekey.record_commit(own_shard, shards, seed, epoch, is_relocation);
END $$;

-- Makes each snapshot that has the caller's transaction report an outside epoch of at least transfer_epoch. The tag 0 changes no digest.
CREATE OR REPLACE FUNCTION pgrekey.record_transfer_epoch(proof text, transfer_epoch bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF split_part(pgrekey.format_commit_report('{[0,2147483647)}', transfer_epoch - 1), ' ', 3)::bigint >= transfer_epoch THEN
        RETURN;
    ELSIF NOT pgrekey.is_proof_valid('commit', proof) THEN
        PERFORM pgrekey.refuse_proof('record the epoch of a cut');
    END IF;
    INSERT INTO pgrekey.commit_tag VALUES (pg_current_xact_id(), -2, 0, transfer_epoch)
    ON CONFLICT (transaction_id, peer) DO UPDATE SET epoch = excluded.epoch;
END $$;

-- Precedes a statement that reads a reference table, and returns when the write that another shard may already show has ended here.
-- Those writes run one at a time. It raises after timeout_ms, or if the transaction's snapshot cannot advance.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_reference_write(timeout_ms integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    writer_id xid8 := pg_catalog.pg_sequence_last_value('pgrekey.reference_writer')::text::xid8;
    deadline timestamptz;
BEGIN
    IF writer_id IS NULL OR pg_catalog.pg_visible_in_snapshot(writer_id, pg_catalog.pg_current_snapshot()) THEN
        RETURN;
    END IF;
    deadline := pg_catalog.clock_timestamp() + timeout_ms * interval '1 ms';
    BEGIN
        WHILE pg_catalog.pg_xact_status(writer_id) = 'in progress' AND pg_catalog.clock_timestamp() < deadline LOOP
            PERFORM pg_catalog.pg_sleep(0.001);
        END LOOP;
    EXCEPTION WHEN invalid_parameter_value THEN
        RETURN; -- The ID is in the future, because the database was restored from a dump.
    END;
    PERFORM WHERE pg_catalog.pg_visible_in_snapshot(writer_id, pg_catalog.pg_current_snapshot());
    IF NOT FOUND THEN
        RAISE EXCEPTION 'a write to a reference table is committing' USING ERRCODE = 'PR002';
    END IF;
END $$;
