-- The shard's side of package sequence. Arithmetic is in numeric, because a bigint can overflow at either end of a sequence.

-- One row for each sequence that pgrekey has altered or copied.
CREATE TABLE IF NOT EXISTS pgrekey.altered_sequence (
    relation regclass PRIMARY KEY,
    -- A sequence.Stage.
    stage text NOT NULL,
    declared_increment bigint NOT NULL,
    declared_max bigint NOT NULL,
    declared_start bigint NOT NULL,
    -- What pgrekey last saw or set. Another value in pg_sequence is a new declaration.
    applied_increment bigint NOT NULL,
    applied_max bigint NOT NULL,
    applied_remainder bigint,
    -- The next value under the shard's own scheme, or null if the shard never had one.
    original_value numeric
);
-- The sequence's type when declared_max was stored.
ALTER TABLE pgrekey.altered_sequence ADD COLUMN IF NOT EXISTS declared_type oid;

-- For an attached shard that only START keeps apart from another: the first value of that one. It binds while the stage is 'inherited'.
CREATE TABLE IF NOT EXISTS pgrekey.sequence_interval (sequence_oid regclass PRIMARY KEY, end_value bigint NOT NULL);

-- The sequences whose values the application's own scheme keeps apart, as an attachment, a plan or the leader has checked.
-- A sequence that direct DDL has recreated has another OID, so neither this table nor altered_sequence has it.
DO $$ BEGIN
    IF pg_catalog.to_regclass('pgrekey.accepted_sequence') IS NULL THEN
        CREATE TABLE pgrekey.accepted_sequence (sequence_oid regclass PRIMARY KEY);
        INSERT INTO pgrekey.accepted_sequence SELECT seqrelid FROM pg_catalog.pg_sequence;
    END IF;
END $$;

-- One row: the newest round of changes. It refuses those of earlier rounds.
CREATE TABLE IF NOT EXISTS pgrekey.sequence_round (epoch bigint NOT NULL, round_number bigint NOT NULL);
INSERT INTO pgrekey.sequence_round SELECT 0, 0 WHERE NOT EXISTS (SELECT FROM pgrekey.sequence_round);

-- Every sequence as the application declared it. No function of this file changes increment or max_value.
CREATE OR REPLACE VIEW pgrekey.declared_sequence AS
SELECT seqrelid, coalesce(stage, 'inherited') AS stage,
    CASE WHEN seqincrement = applied_increment THEN declared_increment ELSE seqincrement END AS increment,
    CASE WHEN (seqmax = applied_max) IS NOT TRUE THEN seqmax
         -- ALTER SEQUENCE ... AS replaces the maximum of the former type, but cannot recognize it behind a lowered one.
         WHEN (declared_type, declared_max) IN ((21, 32767), (23, 2147483647), (20, 9223372036854775807))
         THEN CASE seqtypid WHEN 21 THEN 32767 WHEN 23 THEN 2147483647 ELSE 9223372036854775807 END
         ELSE declared_max END AS max_value
FROM pg_catalog.pg_sequence LEFT JOIN pgrekey.altered_sequence ON relation = seqrelid;

-- Routers substitute these two for the system's views. Hibernate refuses to start unless it finds the increment that it declared.
CREATE OR REPLACE VIEW pgrekey.sequences AS
SELECT sequence_catalog, sequence_schema, sequence_name, data_type, numeric_precision, numeric_precision_radix, numeric_scale,
    start_value, minimum_value, maximum_value, declared.increment::information_schema.character_data, cycle_option
FROM information_schema.sequences
JOIN pg_catalog.pg_namespace ON nspname = sequence_schema
JOIN pg_catalog.pg_class ON (relnamespace, relname) = (pg_namespace.oid, sequence_name)
JOIN pgrekey.declared_sequence AS declared ON seqrelid = pg_class.oid;

CREATE OR REPLACE VIEW pgrekey.pg_sequences AS
SELECT schemaname, sequencename, sequenceowner, data_type, start_value, min_value, pg_sequences.max_value,
    declared.increment AS increment_by, cycle, cache_size, last_value
FROM pg_catalog.pg_sequences
JOIN pg_catalog.pg_namespace ON nspname = schemaname
JOIN pg_catalog.pg_class ON (relnamespace, relname) = (pg_namespace.oid, sequencename)
JOIN pgrekey.declared_sequence AS declared ON seqrelid = pg_class.oid;

GRANT SELECT ON pgrekey.declared_sequence, pgrekey.sequences, pgrekey.pg_sequences TO PUBLIC;

-- Returns the lowest value from lowest on that is congruent to remainder.
CREATE OR REPLACE FUNCTION pgrekey.align_value(lowest numeric, remainder numeric, stride numeric) RETURNS numeric
LANGUAGE sql IMMUTABLE RETURN lowest + mod(mod(remainder - lowest, stride) + stride, stride);

CREATE OR REPLACE FUNCTION pgrekey.read_sequence(target regclass, OUT last_value bigint, OUT is_called boolean) LANGUAGE plpgsql AS $$
BEGIN
    last_value := pg_catalog.pg_sequence_last_value(target);
    is_called := true;
    IF last_value IS NULL THEN
        EXECUTE pg_catalog.format('SELECT last_value, is_called FROM %s', target) INTO last_value, is_called;
    END IF;
END $$;

-- Returns false if setval, RESTART or START has left the residue class of an interleaved sequence.
CREATE OR REPLACE FUNCTION pgrekey.is_sequence_aligned(target regclass) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    -- The position ignores snapshots. So its lock, which waits for a change of the class, must precede the snapshot that has the class.
    SELECT pg_sequence_last_value(seqrelid) FROM pgrekey.altered_sequence JOIN pg_sequence ON seqrelid = relation
    WHERE relation = target AND stage = 'interleaved';
    SELECT NOT EXISTS (
        SELECT FROM pgrekey.altered_sequence JOIN pg_sequence ON seqrelid = relation, pgrekey.read_sequence(seqrelid)
        WHERE relation = target AND stage = 'interleaved' AND seqincrement = applied_increment
            AND (mod(last_value::numeric - applied_remainder, seqincrement), mod(seqstart::numeric - applied_remainder, seqincrement)) <> (0, 0));
$$;

-- Returns false if DDL without a router has created target or removed its class, so that another shard can issue its values.
CREATE OR REPLACE FUNCTION pgrekey.has_own_values(target regclass) RETURNS boolean LANGUAGE sql
RETURN coalesce(
    (SELECT stage <> 'interleaved' OR seqincrement = applied_increment AND pgrekey.is_sequence_aligned(target)
     FROM pgrekey.altered_sequence JOIN pg_catalog.pg_sequence ON seqrelid = relation WHERE relation = target AND stage <> 'inherited'),
    EXISTS (SELECT FROM pgrekey.accepted_sequence WHERE sequence_oid = target));

-- Waits for the transactions that have used target, and blocks nextval until the commit. ALTER SEQUENCE also
-- makes a later setval transactional, and discards the values that sessions have cached. The function
-- records target at new_stage, and returns its row with the lowest value that the shard has not used.
CREATE OR REPLACE FUNCTION pgrekey.lock_sequence(target regclass, new_stage text, OUT altered pgrekey.altered_sequence, OUT unused numeric)
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER SEQUENCE %s NO CYCLE', target);
    SELECT last_value + CASE WHEN is_called THEN increment::numeric ELSE 0 END INTO unused
    FROM pgrekey.declared_sequence, pgrekey.read_sequence(target) WHERE seqrelid = target;
    INSERT INTO pgrekey.altered_sequence AS stored
    SELECT target, new_stage, increment, max_value, seqstart, seqincrement, seqmax, NULL, unused, seqtypid
    FROM pgrekey.declared_sequence JOIN pg_sequence USING (seqrelid) WHERE seqrelid = target
    ON CONFLICT (relation) DO UPDATE SET stage = new_stage,
        declared_increment = excluded.declared_increment, applied_increment = excluded.applied_increment,
        declared_max = excluded.declared_max, applied_max = excluded.applied_max, declared_type = excluded.declared_type,
        original_value = CASE WHEN stored.stage <> 'inherited' THEN stored.original_value
                              ELSE pgrekey.align_value(unused, stored.original_value, excluded.declared_increment) END
    RETURNING * INTO altered;
END $$;

-- Runs ALTER SEQUENCE with options after lock_sequence, as a change that is no declaration.
CREATE OR REPLACE FUNCTION pgrekey.alter_sequence(target regclass, options text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER SEQUENCE %s %s', target, options);
    UPDATE pgrekey.altered_sequence SET applied_increment = seqincrement, applied_max = seqmax
    FROM pg_sequence WHERE relation = target AND seqrelid = target;
END $$;

-- Makes the first value from lowest on that is congruent to remainder the next one, after lock_sequence.
-- If there is none, the sequence is exhausted.
CREATE OR REPLACE FUNCTION pgrekey.position_sequence(target regclass, lowest numeric, remainder numeric) RETURNS bigint LANGUAGE sql
RETURN (SELECT CASE WHEN next_value <= seqmax THEN setval(target, next_value::bigint, false)
                    ELSE setval(target, greatest(final_value, seqmin)::bigint) END
        FROM pg_sequence, pgrekey.align_value(greatest(lowest, seqmin), remainder, seqincrement) AS next_value,
            pgrekey.align_value(seqmax::numeric - seqincrement + 1, remainder, seqincrement) AS final_value
        WHERE seqrelid = target);

-- Confines target to the values that are congruent to remainder modulo stride and, unless that is null, at least lowest.
CREATE OR REPLACE FUNCTION pgrekey.assign_sequence_class(
    target regclass, new_stage text, stride bigint, remainder bigint, lowest bigint, options text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    locked record := pgrekey.lock_sequence(target, new_stage);
BEGIN
    PERFORM pgrekey.alter_sequence(target, format('INCREMENT %s %s', stride, options));
    -- TRUNCATE ... RESTART IDENTITY returns to START.
    PERFORM pgrekey.alter_sequence(target, 'START ' || least(seqmax,
        pgrekey.align_value(greatest((locked.altered).declared_start, seqmin), remainder, stride)))
    FROM pg_sequence WHERE seqrelid = target;
    PERFORM pgrekey.position_sequence(target, greatest(locked.unused, lowest), remainder);
    UPDATE pgrekey.altered_sequence SET applied_remainder = remainder WHERE relation = target;
END $$;

-- Calls nextval until the next value exceeds passed_value, and returns true, unless that takes over max_call_count calls.
-- It then makes max_call_count calls if is_partial, and else none. setval would be faster, but moves
-- the sequence backward if other sessions pass its value first.
CREATE OR REPLACE FUNCTION pgrekey.consume_sequence(target regclass, passed_value bigint, max_call_count integer, is_partial boolean)
RETURNS boolean LANGUAGE plpgsql STRICT AS $$
DECLARE
    call_count numeric := (SELECT div(passed_value::numeric - last_value + seqincrement, seqincrement) - is_called::integer
                           FROM pg_sequence, pgrekey.read_sequence(target) WHERE seqrelid = target);
BEGIN
    IF call_count > 0 AND (call_count <= max_call_count OR is_partial) THEN
        BEGIN
            DISCARD SEQUENCES; -- A call that returns a cached value would not advance the sequence.
            PERFORM count(nextval(target)) FROM (SELECT generate_series(1, least(call_count, max_call_count)::integer)) AS calls;
        EXCEPTION WHEN sequence_generator_limit_exceeded THEN
            RETURN true;
        END;
    END IF;
    RETURN call_count <= max_call_count;
END $$;

-- Makes the next value exceed passed_value in one step, under the lock.
CREATE OR REPLACE FUNCTION pgrekey.restart_sequence(target regclass, passed_value bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    locked record := pgrekey.lock_sequence(target, (SELECT stage FROM pgrekey.declared_sequence WHERE seqrelid = target));
BEGIN
    PERFORM pgrekey.position_sequence(target, greatest(locked.unused, passed_value + 1.), last_value) FROM pgrekey.read_sequence(target);
END $$;

-- Is restart_sequence, except that no rollback undoes it, sessions keep their cached values, and it releases its lock.
-- The ALTER SEQUENCE changes nothing, so it only takes the lock, and leaves the following setval non-transactional.
CREATE OR REPLACE FUNCTION pgrekey.jump_sequence(target regclass, passed_value bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER SEQUENCE %s OWNER TO %s', target, (SELECT relowner::regrole FROM pg_class WHERE oid = target));
    -- It raises 40001 if the transaction's snapshot has an outdated class.
    PERFORM FROM pgrekey.altered_sequence WHERE relation = target FOR SHARE;
    PERFORM pgrekey.position_sequence(target, passed_value + 1., last_value) FROM pgrekey.read_sequence(target) WHERE last_value <= passed_value;
    RAISE SQLSTATE 'P0100';
EXCEPTION WHEN SQLSTATE 'P0100' THEN
    NULL;
END $$;

-- Replaces setval, which would give every shard the same values. Afterwards target issues only values above new_value or, unless
-- is_called, from it. It keeps its class, and never moves backward.
CREATE OR REPLACE FUNCTION pgrekey.advance_sequence(target regclass, new_value bigint, is_called boolean) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    definition record;
    passed_value numeric := new_value::numeric - (NOT is_called)::integer;
    replication_role text := current_setting('session_replication_role');
BEGIN
    SELECT seqmin, seqmax, seqincrement, seqcache, relnamespace INTO definition FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE oid = target;
    IF NOT FOUND THEN
        RAISE wrong_object_type USING MESSAGE = format('%s is not a sequence', target);
    ELSIF definition.relnamespace = 'pgrekey'::regnamespace OR definition.seqincrement < 0 OR EXISTS (
        SELECT FROM pgrekey.sequence_interval WHERE sequence_oid = target AND end_value <= new_value
            AND NOT EXISTS (SELECT FROM pgrekey.altered_sequence WHERE relation = target AND stage <> 'inherited')) THEN
        RAISE feature_not_supported USING MESSAGE = format(
            'setval is not supported for sequence %s: it descends, belongs to pgrekey, or would leave the interval of a shard', target);
    ELSIF NOT EXISTS (SELECT FROM pg_roles WHERE pg_has_role(session_user, oid, 'MEMBER') AND has_sequence_privilege(oid, target, 'UPDATE')) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', target);
    ELSIF new_value NOT BETWEEN definition.seqmin AND definition.seqmax THEN
        RAISE numeric_value_out_of_range USING MESSAGE = format('setval: value %s is out of bounds for sequence %s', new_value, target);
    END IF;
    IF definition.seqcache > 1 OR passed_value >= (SELECT last_value::numeric + present.is_called::integer FROM pgrekey.read_sequence(target) AS present) THEN
        -- As in skip_supplied_values, the position itself must reach the value.
        passed_value := least(passed_value + definition.seqincrement - 1, greatest(passed_value, definition.seqmax - definition.seqincrement));
        IF definition.seqcache > 1 OR NOT pgrekey.consume_sequence(target, passed_value::bigint, 100000, false) THEN
            PERFORM set_config('session_replication_role', 'replica', true); -- No event trigger may fire.
            PERFORM pgrekey.jump_sequence(target, passed_value::bigint);
            PERFORM pgrekey.restart_sequence(target, passed_value::bigint) WHERE definition.seqcache > 1;
            PERFORM set_config('session_replication_role', replication_role, true);
        END IF;
        DISCARD SEQUENCES; -- currval must not return a skipped value.
    END IF;
    PERFORM pg_logical_emit_message(true, 'pgrekey_sequence', ''); -- The commit waits until the standbys have the position.
    RETURN new_value;
END $$;

-- Makes target continue above drawn_value, which another shard has issued, unless that is outside the shard's own interval or in its
-- last sixteenth. Without may_lock it omits a long distance, because the lock would make later calls of nextval transactional.
CREATE OR REPLACE FUNCTION pgrekey.skip_drawn_values(target regclass, drawn_value bigint, may_lock boolean) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    passed_value bigint;
    replication_role text := current_setting('session_replication_role');
BEGIN
    -- As in skip_supplied_values, the position itself must reach the value.
    SELECT drawn_value::numeric + CASE WHEN may_lock THEN seqincrement - 1 ELSE -1 END INTO passed_value
    FROM pg_sequence JOIN pg_class ON oid = seqrelid, pgrekey.read_sequence(seqrelid), least(seqmax, (
        SELECT end_value - 1 FROM pgrekey.sequence_interval WHERE sequence_oid = seqrelid AND NOT EXISTS (
            SELECT FROM pgrekey.altered_sequence WHERE relation = seqrelid AND stage <> 'inherited'))) AS end_value
    WHERE seqrelid = target AND relnamespace <> 'pgrekey'::regnamespace AND seqincrement > 0
        AND drawn_value BETWEEN last_value::numeric + is_called::integer AND end_value - div(end_value::numeric - last_value, 16) - seqincrement;
    IF passed_value IS NULL THEN
        RETURN true;
    ELSIF NOT EXISTS (SELECT FROM pg_roles WHERE pg_has_role(session_user, pg_roles.oid, 'MEMBER') AND (
        has_sequence_privilege(pg_roles.oid, target, 'USAGE, UPDATE') OR EXISTS (
            SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND deptype = 'i' AND (
                has_any_column_privilege(pg_roles.oid, refobjid, 'INSERT') OR EXISTS (
                    SELECT FROM pg_partition_tree(refobjid) WHERE has_any_column_privilege(pg_roles.oid, relid, 'INSERT')))))) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', target);
    ELSIF NOT pgrekey.consume_sequence(target, passed_value, CASE WHEN may_lock THEN 5000000 ELSE 100000 END, false) AND may_lock THEN
        PERFORM set_config('session_replication_role', 'replica', true); -- No event trigger may fire.
        PERFORM pgrekey.restart_sequence(target, passed_value);
        PERFORM set_config('session_replication_role', replication_role, true);
    END IF;
    DISCARD SEQUENCES; -- currval must not return a skipped value.
    RETURN true;
END $$;

-- The form of skip_drawn_values that a query may call. The next value of target is then the first one from lowest_value on.
CREATE OR REPLACE FUNCTION pgrekey.approach_value(target regclass, lowest_value bigint) RETURNS boolean LANGUAGE sql
RETURN pgrekey.skip_drawn_values(target, lowest_value, false);

-- Gives target its declared definition and its original remainder. It continues from its original
-- value if returns_to_original, and else from its position or from lowest, whichever is higher.
CREATE OR REPLACE FUNCTION pgrekey.restore_sequence(target regclass, lowest numeric, returns_to_original boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    locked record := pgrekey.lock_sequence(target, 'restored');
    altered pgrekey.altered_sequence := locked.altered;
    next_value numeric := CASE WHEN returns_to_original THEN altered.original_value ELSE greatest(locked.unused, lowest) END;
BEGIN
    PERFORM pgrekey.alter_sequence(target, format('INCREMENT %s START %s RESTART %s', altered.declared_increment, altered.declared_start,
        CASE WHEN lowest > altered.declared_max THEN 'NO MAXVALUE' ELSE 'MAXVALUE ' || altered.declared_max END));
    PERFORM pgrekey.position_sequence(target, next_value, altered.original_value);
END $$;

REVOKE EXECUTE ON FUNCTION pgrekey.lock_sequence, pgrekey.alter_sequence, pgrekey.position_sequence, pgrekey.assign_sequence_class,
    pgrekey.consume_sequence, pgrekey.restart_sequence, pgrekey.jump_sequence, pgrekey.restore_sequence FROM PUBLIC;

-- Format version 1 lowered MAXVALUE on attached shards, and stored the declared one in another table.
DO $$
BEGIN
    IF to_regclass('pgrekey.original_sequence') IS NOT NULL THEN
        INSERT INTO pgrekey.altered_sequence
        SELECT seqrelid, 'inherited', seqincrement, max_value, seqstart, seqincrement, seqmax, NULL, last_value
        FROM pgrekey.original_sequence JOIN pg_sequence ON seqrelid = to_regclass(name), pgrekey.read_sequence(seqrelid);
        DROP TABLE pgrekey.original_sequence;
    END IF;
END $$;
UPDATE pgrekey.altered_sequence SET declared_type = seqtypid FROM pg_catalog.pg_sequence WHERE seqrelid = relation AND declared_type IS NULL;
