-- Raises if the transaction has attached a table with rows to parent_oid, and a lookup index covers that. Those rows have no entries.
CREATE OR REPLACE FUNCTION pgrekey.refuse_unindexed_partitions(parent_oid oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    attached_table regclass;
    has_rows boolean;
BEGIN
    FOR attached_table IN
        SELECT inhrelid FROM pg_inherits JOIN pg_trigger ON tgrelid = inhrelid AND tgname = 'pgrekey_lookup'
        WHERE inhparent = parent_oid AND age(pg_inherits.xmin) <= 0
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s)', attached_table) INTO has_rows;
        IF has_rows THEN
            RAISE feature_not_supported USING HINT = 'Attach an empty table, and insert the rows through a router.',
                MESSAGE = format('the rows of table %s are not in the lookup index of table %s', attached_table, parent_oid::regclass);
        END IF;
    END LOOP;
END $$;

-- On a managed shard, only a superuser or a client with the cluster's certificate, such as a router, may change the schema.
-- So no owner replaces code that a plan has inspected, and no read misses such a change. See journal/decisions/object-digests.md.
CREATE OR REPLACE FUNCTION pgrekey.refuse_direct_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    has_certificate boolean;
    is_superuser CONSTANT boolean := (SELECT rolsuper FROM pg_roles WHERE rolname = session_user);
BEGIN
    IF is_superuser AND tg_event = 'ddl_command_end' AND tg_tag = 'ALTER TABLE' THEN
        PERFORM pgrekey.refuse_unindexed_partitions(objid) FROM pg_event_trigger_ddl_commands();
    END IF;
    -- These commands give no table or view other code.
    IF tg_tag ~ ' PUBLICATION$' OR tg_tag IN ('DROP TABLE', 'GRANT', 'REVOKE', 'COMMENT', 'REINDEX', 'REFRESH MATERIALIZED VIEW')
        OR session_user = 'pgrekey_restricted' OR is_superuser
    THEN
        RETURN;
    END IF;
    -- Only the later events show whether the objects are temporary. A concurrent command commits before those events.
    IF tg_event = 'ddl_command_start' THEN
        IF tg_tag IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE VIEW', 'CREATE SEQUENCE', 'CREATE FUNCTION')
            OR (tg_tag IN ('DROP INDEX', 'DROP VIEW', 'DROP SEQUENCE', 'DROP FUNCTION')
                OR tg_tag IN ('CREATE INDEX', 'ALTER TABLE') AND pg_my_temp_schema() <> 0) AND current_query() !~* '\mconcurrently\M'
        THEN
            RETURN;
        END IF;
    ELSIF tg_event = 'sql_drop' THEN
        IF NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary) THEN
            RETURN;
        END IF;
    ELSIF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
        RETURN;
    END IF;
    has_certificate := (SELECT ssl_client_serial IS NOT NULL FROM pg_stat_get_activity(pg_backend_pid()));
    PERFORM pg_stat_clear_snapshot();
    IF has_certificate IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = format('role %I cannot run %s directly on a managed shard', session_user, tg_tag),
            HINT = 'Send the statement to a router.';
    END IF;
END $$;

-- Only an agent gives its instance such a cluster_name. An attached shard admits the application's own DDL.
DO $$ BEGIN
    IF pg_catalog.current_setting('cluster_name') ~ '^shard\d+_\d+-[0-9a-f]{16}$' AND pg_catalog.current_setting('is_superuser')::boolean THEN
        DROP EVENT TRIGGER IF EXISTS pgrekey_ddl_start;
        DROP EVENT TRIGGER IF EXISTS pgrekey_ddl_end;
        DROP EVENT TRIGGER IF EXISTS pgrekey_ddl_drop;
        CREATE EVENT TRIGGER pgrekey_ddl_drop ON sql_drop EXECUTE FUNCTION pgrekey.refuse_direct_ddl();
        CREATE EVENT TRIGGER pgrekey_ddl_start ON ddl_command_start EXECUTE FUNCTION pgrekey.refuse_direct_ddl();
        CREATE EVENT TRIGGER pgrekey_ddl_end ON ddl_command_end EXECUTE FUNCTION pgrekey.refuse_direct_ddl();
    END IF;
END $$;
