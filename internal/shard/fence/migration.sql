-- The shard's side of migrations. migration.go describes the protocol.

-- One row: the ID of the last migration that committed on this shard.
CREATE TABLE IF NOT EXISTS pgrekey.schema_state (version bigint NOT NULL);
INSERT INTO pgrekey.schema_state SELECT 0 WHERE NOT EXISTS (SELECT FROM pgrekey.schema_state);
-- Format versions up to 4 had these two.
DROP FUNCTION IF EXISTS pgrekey.get_key_version;
ALTER TABLE pgrekey.schema_state DROP COLUMN IF EXISTS key_version;

-- Stores the version of schema_state as the constant of a function. A session reads that from the same
-- state of the catalogs as the definitions of views and functions, whatever the snapshot of its transaction.
CREATE OR REPLACE FUNCTION pgrekey.publish_schema_version() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION pgrekey.get_catalog_version() RETURNS bigint LANGUAGE sql STABLE RETURN %s::bigint',
        (SELECT version FROM pgrekey.schema_state));
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.publish_schema_version FROM PUBLIC;
SELECT pgrekey.publish_schema_version();

-- A transaction that takes no new lock keeps its state of the catalogs, so this also reads the table.
CREATE OR REPLACE FUNCTION pgrekey.read_schema_version() RETURNS bigint
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN greatest(pgrekey.get_catalog_version(), (SELECT version FROM pgrekey.schema_state));

-- Raises if the session has seen a migration after known_version. The error's detail is the shard's version.
CREATE OR REPLACE FUNCTION pgrekey.assert_schema_version(known_version bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pgrekey.get_catalog_version() OPERATOR(pg_catalog.>) known_version THEN
        RAISE EXCEPTION 'the router lacks the schema of the latest migration'
            USING ERRCODE = 'PR002', TABLE = 'schema_state', DETAIL = pgrekey.get_catalog_version();
    END IF;
END $$;

-- The administrator's statements that one transaction of another role may run.
CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.approved_script (transaction_id xid8 NOT NULL, script text NOT NULL, run_number bigint NOT NULL);
-- Limits a script to one run, even after ROLLBACK TO. In a second run its names could belong to other objects.
-- It is logged, unlike in format version 1: on PostgreSQL 15, a promotion before a restartpoint leaves a new unlogged sequence unreadable.
DO $$ BEGIN
    IF (SELECT relpersistence FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass('pgrekey.script_run')) = 'u' THEN
        DROP SEQUENCE pgrekey.script_run;
    END IF;
END $$;
CREATE SEQUENCE IF NOT EXISTS pgrekey.script_run;
-- As for pgrekey.reference_writer, nextval cannot change the value.
ALTER SEQUENCE pgrekey.script_run INCREMENT 9223372036854775807;

CREATE OR REPLACE FUNCTION pgrekey.run_approved_script() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    approved pgrekey.approved_script;
BEGIN
    SELECT * INTO approved FROM pgrekey.approved_script
    WHERE transaction_id = pg_current_xact_id() AND run_number = (SELECT last_value FROM pgrekey.script_run);
    IF NOT FOUND THEN
        RAISE EXCEPTION 'no script is approved for this transaction' USING ERRCODE = 'insufficient_privilege', TABLE = 'approved_script';
    END IF;
    PERFORM setval('pgrekey.script_run', approved.run_number + 1);
    WHILE NOT pg_try_advisory_xact_lock(1380339267, -4) LOOP
        PERFORM pg_terminate_backend(pid) FROM pg_locks
        WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (1380339267, (-4)::oid, 2) AND granted
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        PERFORM pg_sleep(0.002);
    END LOOP;
    EXECUTE approved.script;
END $$;
