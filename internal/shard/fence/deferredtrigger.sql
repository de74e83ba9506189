-- Runs the deferred triggers before the commit, as a commit does. SET CONSTRAINTS ALL IMMEDIATE alone differs:
-- it also makes the constraints immediate for the writes of those triggers.
--
-- That command selects every pending event before it fires the first. So the router queues a marker event ahead of the
-- application's. Its trigger restores the modes of the constraints for the selected events, and queues the marker of the next round.
--
-- These settings are local to the transaction:
--   pgrekey.marker_command_id  the command ID of the pending marker, or empty
--   pgrekey.constraint_modes   what the marker must restore, or empty unless run_deferred_triggers is about to fire it
--   pgrekey.fired_probes       one character for each probe trigger that has fired
--   pgrekey.commit_query       fencesql.QuerySetting
--   pgrekey.checks_commit      'on' if the commit itself fires the triggers, and must then check for returned rows
--   pgrekey.check_command_id   the command ID of the pending event of that check, or empty
--   pgrekey.commit_return_count  the result of count_row_returns before the first deferred trigger

-- No row is ever committed.
CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.deferred_event (is_probe boolean NOT NULL);

-- Uses two command IDs, and returns the first.
CREATE OR REPLACE FUNCTION pgrekey.queue_deferred_event(is_probe boolean) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    tuple tid;
    command_id text;
BEGIN
    INSERT INTO pgrekey.deferred_event VALUES ($1) RETURNING ctid, cmin::text INTO tuple, command_id;
    DELETE FROM pgrekey.deferred_event WHERE ctid = tuple;
    RETURN command_id;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.queue_deferred_marker() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF coalesce(current_setting('pgrekey.marker_command_id', true), '') = '' AND current_setting('transaction_read_only') = 'off' THEN
        SET CONSTRAINTS pgrekey.pgrekey_marker DEFERRED;
        PERFORM set_config('pgrekey.marker_command_id', pgrekey.queue_deferred_event(false), true);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.record_probe() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('pgrekey.fired_probes', concat(current_setting('pgrekey.fired_probes', true), 'x'), true);
    RETURN NULL;
END $$;

CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.commit_check_event ();

CREATE OR REPLACE FUNCTION pgrekey.queue_commit_check() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    tuple tid;
    command_id text;
BEGIN
    SET CONSTRAINTS pgrekey.pgrekey_commit_check DEFERRED;
    INSERT INTO pgrekey.commit_check_event DEFAULT VALUES RETURNING ctid, cmin::text INTO tuple, command_id;
    DELETE FROM pgrekey.commit_check_event WHERE ctid = tuple;
    RETURN set_config('pgrekey.check_command_id', command_id, true);
END $$;

-- The trigger of that event. It queues the next, which does nothing if the triggers in between have used no command ID.
CREATE OR REPLACE FUNCTION pgrekey.check_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    command_id CONSTANT bigint := nullif(current_setting('pgrekey.check_command_id', true), '');
BEGIN
    IF command_id IS NULL OR current_setting('pgrekey.checks_commit') <> 'on' THEN
        RETURN NULL;
    END IF;
    PERFORM pgrekey.refuse_row_returns(nullif(current_setting('pgrekey.commit_return_count'), '')::bigint);
    IF current_setting('transaction_read_only') = 'on' OR pgrekey.queue_commit_check() = command_id + 2 AND pg_trigger_depth() = 1 THEN
        PERFORM set_config('pgrekey.check_command_id', '', true);
    END IF;
    RETURN NULL;
END $$;

-- The trigger of the marker. It must not execute text from a setting, because it runs as the administrator.
CREATE OR REPLACE FUNCTION pgrekey.restore_constraint_modes() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    modes CONSTANT jsonb := nullif(current_setting('pgrekey.constraint_modes', true), '');
    -- 0 after SET CONSTRAINTS ALL DEFERRED, 2 after ALL IMMEDIATE, and else 1.
    probe_count CONSTANT integer := modes ->> 'probe_count';
    statement text;
BEGIN
    PERFORM set_config('pgrekey.marker_command_id', '', true), set_config('pgrekey.constraint_modes', '', true);
    IF modes IS NULL THEN
        IF current_setting('pgrekey.checks_commit', true) = 'on' AND coalesce(current_setting('pgrekey.check_command_id', true), '') = ''
            AND current_setting('transaction_read_only') = 'off' THEN
            PERFORM set_config('pgrekey.commit_return_count', concat(pgrekey.count_row_returns()), true), pgrekey.queue_commit_check();
        END IF;
        RETURN NULL;
    ELSIF probe_count < 2 THEN
        SET CONSTRAINTS ALL DEFERRED;
    END IF;
    FOR statement IN
        SELECT format('SET CONSTRAINTS %s IMMEDIATE', string_agg(DISTINCT format('%I.%I', nspname, conname), ', ')), 0 AS sequence_number
        FROM pg_constraint JOIN pg_namespace ON pg_namespace.oid = connamespace
        WHERE probe_count = 1 AND condeferrable AND NOT condeferred AND nspname !~ '^pg_' AND has_schema_privilege(connamespace, 'USAGE')
        HAVING count(*) > 0
        UNION ALL
        SELECT format('SET CONSTRAINTS %I.%I %s', nspname, conname, CASE mode -> 'is_deferred' WHEN 'true' THEN 'DEFERRED' ELSE 'IMMEDIATE' END),
            sequence_number
        FROM jsonb_array_elements(modes -> 'named') WITH ORDINALITY AS named (mode, sequence_number), LATERAL (
            SELECT nspname, conname
            FROM jsonb_array_elements_text(coalesce(mode -> 'schemas', modes -> 'schemas')) WITH ORDINALITY AS path (name, schema_number)
                JOIN pg_namespace ON nspname = name JOIN pg_constraint ON connamespace = pg_namespace.oid
            WHERE conname = mode ->> 'name' AND has_schema_privilege(connamespace, 'USAGE') ORDER BY schema_number LIMIT 1) AS resolved
        ORDER BY sequence_number
    LOOP
        EXECUTE statement;
    END LOOP;
    PERFORM pgrekey.queue_deferred_marker();
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'pgrekey.deferred_event'::regclass AND tgname = 'pgrekey_marker') THEN
        CREATE CONSTRAINT TRIGGER pgrekey_marker AFTER INSERT ON pgrekey.deferred_event INITIALLY DEFERRED
            FOR EACH ROW WHEN (NOT NEW.is_probe) EXECUTE FUNCTION pgrekey.restore_constraint_modes();
        CREATE CONSTRAINT TRIGGER pgrekey_deferred_probe AFTER INSERT ON pgrekey.deferred_event INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.is_probe) EXECUTE FUNCTION pgrekey.record_probe();
        CREATE CONSTRAINT TRIGGER pgrekey_immediate_probe AFTER INSERT ON pgrekey.deferred_event DEFERRABLE INITIALLY IMMEDIATE
            FOR EACH ROW WHEN (NEW.is_probe) EXECUTE FUNCTION pgrekey.record_probe();
    END IF;
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'pgrekey.commit_check_event'::regclass) THEN
        CREATE CONSTRAINT TRIGGER pgrekey_commit_check AFTER INSERT ON pgrekey.commit_check_event INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pgrekey.check_commit();
    END IF;
END $$;

-- Raises if restore_constraint_modes can give a nested trigger another mode than a commit would. stored_modes is a sqlroute.DeferredModes.
CREATE OR REPLACE FUNCTION pgrekey.check_nested_triggers(stored_modes jsonb, modes jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    set_names CONSTANT jsonb := stored_modes -> 'set_names';
    nested record;
BEGIN
    FOR nested IN SELECT * FROM pg_constraint
                  WHERE conname = ANY (ARRAY(SELECT jsonb_array_elements_text(stored_modes -> 'nested_triggers')::name)) AND contype = 't' LOOP
        IF set_names ?| ARRAY[lower(nested.conname), '?'] OR set_names ? 'all' AND NOT nested.condeferred THEN
            RAISE EXCEPTION 'stored code can set the mode of trigger %, which a deferred trigger can fire, and this commit cannot keep that mode',
                nested.conname USING ERRCODE = 'feature_not_supported', HINT = 'Send SET CONSTRAINTS from the client, or write on one shard.';
        ELSIF nested.condeferred AND modes -> 'probe_count' = '1'
            AND NOT modes -> 'named' @> jsonb_build_array(jsonb_build_object('name', nested.conname))
            AND EXISTS (SELECT FROM pg_constraint
                        WHERE conname = nested.conname AND connamespace = nested.connamespace AND condeferrable AND NOT condeferred) THEN
            RAISE EXCEPTION 'trigger %, which a deferred trigger can fire, has the name of an initially immediate constraint, so this commit cannot defer it',
                nested.conname USING ERRCODE = 'feature_not_supported', HINT = 'Rename one of them, or write on one shard.';
        END IF;
    END LOOP;
END $$;

DROP FUNCTION IF EXISTS pgrekey.run_deferred_triggers(jsonb);

-- named_modes is a JSON array of sqlroute.ConstraintMode. The function keeps the caller's role and search_path for the triggers.
CREATE OR REPLACE FUNCTION pgrekey.run_deferred_triggers(named_modes jsonb, stored_modes jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    modes text;
    command_id bigint := nullif(pg_catalog.current_setting('pgrekey.marker_command_id', true), '');
    previous_command_id bigint;
BEGIN
    PERFORM pg_catalog.set_config('pgrekey.checks_commit', '', true), pg_catalog.set_config('pgrekey.commit_query', 'COMMIT', true);
    IF command_id IS NOT NULL THEN
        PERFORM pg_catalog.set_config('pgrekey.fired_probes', '', true);
        PERFORM pgrekey.queue_deferred_event(true);
        modes := pg_catalog.jsonb_build_object('probe_count', pg_catalog.length(pg_catalog.current_setting('pgrekey.fired_probes')),
                                               'named', named_modes, 'schemas', pg_catalog.current_schemas(true));
        PERFORM pgrekey.check_nested_triggers(stored_modes, modes::pg_catalog.jsonb) WHERE stored_modes ->> 'nested_triggers' IS NOT NULL;
    END IF;
    -- If two markers have consecutive command IDs, the round between them wrote nothing, and so queued no event.
    WHILE command_id > coalesce(previous_command_id + 2, -1) LOOP
        PERFORM pg_catalog.set_config('pgrekey.constraint_modes', modes, true);
        SET CONSTRAINTS ALL IMMEDIATE;
        previous_command_id := command_id;
        command_id := nullif(pg_catalog.current_setting('pgrekey.marker_command_id'), '');
    END LOOP;
    PERFORM pg_catalog.set_config('pgrekey.constraint_modes', '', true);
    SET CONSTRAINTS ALL IMMEDIATE;
END $$;
