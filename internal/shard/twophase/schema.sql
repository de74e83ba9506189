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

REVOKE EXECUTE ON FUNCTION pgrekey.read_decision FROM PUBLIC;
