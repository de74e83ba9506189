-- One row for each committed transaction that this shard coordinated, until every participant has committed.
CREATE TABLE IF NOT EXISTS pgrekey.commit_decision (
    transaction_id uuid PRIMARY KEY,
    participants text[] NOT NULL,
    record_time timestamptz NOT NULL DEFAULT pg_catalog.clock_timestamp()
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);

-- Every role can see the id of a prepared transaction. Only the process that commits it knows the secret.
CREATE OR REPLACE FUNCTION pgrekey.derive_transaction_id(secret text) RETURNS uuid LANGUAGE sql IMMUTABLE
RETURN left(encode(sha256(convert_to(secret, 'UTF8')), 'hex'), 32)::uuid;

-- The object of the lock in class 1380339279 that the coordinator holds until its transaction ends.
CREATE OR REPLACE FUNCTION pgrekey.derive_decision_lock(transaction_id uuid) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN ('x' || left(transaction_id::text, 8))::bit(32)::integer;

-- Makes the commit of the calling transaction the decision, and deletes the decisions of finished transactions.
CREATE OR REPLACE FUNCTION pgrekey.record_decision(secret text, participants text[], finished_secrets text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
    id uuid := pgrekey.derive_transaction_id(secret);
    finished text;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(1380339279, pgrekey.derive_decision_lock(id));
    INSERT INTO pgrekey.commit_decision VALUES (id, participants);
    FOREACH finished IN ARRAY finished_secrets LOOP
        DELETE FROM pgrekey.commit_decision WHERE transaction_id = pgrekey.derive_transaction_id(finished);
    END LOOP;
END $$;

-- Returns null while the coordinator's transaction is open, and else whether it committed. The answer
-- is final once the calling transaction has committed through the quorum, which the message enforces.
CREATE OR REPLACE FUNCTION pgrekey.read_decision(id uuid) RETURNS boolean LANGUAGE plpgsql VOLATILE AS $$
DECLARE
    is_committed boolean;
BEGIN
    IF NOT pg_catalog.pg_try_advisory_xact_lock(1380339279, pgrekey.derive_decision_lock(id)) THEN
        RETURN NULL;
    END IF;
    is_committed := EXISTS (SELECT FROM pgrekey.commit_decision WHERE transaction_id = id);
    PERFORM pg_catalog.pg_logical_emit_message(true, 'pgrekey_decision', '');
    RETURN is_committed;
END $$;

-- dependency.go describes the next two functions. Returns when the selected prepared transactions have ended, or raises after timeout_ms
-- with the name of each remaining one and its age in microseconds at the call.
-- selected_names, unless it is empty, replaces the selection by shard_mask and transfer_epoch.
CREATE OR REPLACE FUNCTION pgrekey.wait_for_dependencies(shard_mask bigint, transfer_epoch bigint, selected_names text, timeout_ms integer)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
    awaited_names text[] := string_to_array(selected_names, ' ');
BEGIN
    IF selected_names = '' THEN
        awaited_names := ARRAY(
            SELECT gid FROM pg_prepared_xact()
            WHERE CASE WHEN gid ~ '^pgrekey:[0-9a-f]{32}:[^: ]+:[^: ]+:[0-9a-f]{16}:[^: ]*$' THEN
                    ('x' || split_part(gid, ':', 5))::bit(64)::bigint & shard_mask <> 0 OR transfer_epoch > 0
                        AND coalesce(substring(split_part(gid, ':', 6) FROM '^([0-9]{1,18})[.]')::bigint, 0) < transfer_epoch END
                AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()));
    END IF;
    WHILE cardinality(awaited_names) > 0 LOOP
        IF clock_timestamp() > start_time + timeout_ms * interval '1 ms' THEN
            RAISE EXCEPTION 'a transaction from which the session can have got a lock is still prepared'
                USING ERRCODE = 'PR002', TABLE = 'pgrekey_dependency', DETAIL = (
                    SELECT coalesce(string_agg(gid || '=' || (date_part('epoch', start_time - prepared) * 1e6)::bigint, ' '), '')
                    FROM pg_prepared_xact() WHERE gid = ANY (awaited_names));
        END IF;
        PERFORM pg_sleep(0.001);
        awaited_names := ARRAY(SELECT gid FROM pg_prepared_xact() WHERE gid = ANY (awaited_names));
    END LOOP;
END $$;

-- Returns those of names, which are of prepared transactions on another shard, whose part on this shard provably has not committed.
-- pg_prepared_xact() still lists a transaction for a moment after its commit is visible, which the snapshot shows.
CREATE OR REPLACE FUNCTION pgrekey.list_uncommitted_parts(own_shard text, names text) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT string_agg(name, ' ') FROM string_to_table(names, ' ') AS name
        WHERE CASE WHEN split_part(name, ':', 3) = own_shard
            THEN NOT EXISTS (SELECT FROM pgrekey.commit_decision WHERE transaction_id = split_part(name, ':', 2)::uuid)
            ELSE EXISTS (SELECT FROM pg_prepared_xact() AS part, pg_current_snapshot() AS snapshot
                WHERE starts_with(gid, concat_ws(':', 'pgrekey', split_part(name, ':', 2), split_part(name, ':', 3), own_shard, ''))
                    AND (age(part.transaction) <= age(pg_snapshot_xmax(snapshot)::xid)
                        OR part.transaction IN (SELECT pg_snapshot_xip(snapshot)::xid))) END);
END $$;

REVOKE EXECUTE ON FUNCTION pgrekey.read_decision FROM PUBLIC;
