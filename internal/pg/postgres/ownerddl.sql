-- REFRESH MATERIALIZED VIEW runs its query as the view's owner in a security-restricted operation. That refuses
-- SET ROLE and whatever could outlast it (temporary objects, held cursors, deferred triggers), and undoes every SET.
DECLARE
    restricted CONSTANT regrole := to_regrole(':restricted_role');
    owner_oid CONSTANT oid := :owner;
    script CONSTANT text := :sql;
    -- Concurrent transactions would wait for each other's objects of the same name.
    runner_name CONSTANT text := 'pgrekey_ddl_' || pg_backend_pid();
    -- Creating a schema discards the plans of all sessions.
    creates_schema CONSTANT boolean := NOT :keeps_plans OR to_regnamespace('pgrekey') IS NULL;
    runner CONSTANT text := CASE WHEN creates_schema THEN runner_name ELSE 'pgrekey' END || '.' || runner_name;
    grants text;
    revocations text;
BEGIN
    IF NOT :has_restricted_role OR owner_oid IN (:superuser_roles) THEN
        EXECUTE script;
        RETURN;
    END IF;
    IF NOT pg_has_role(restricted, owner_oid, 'USAGE') AND owner_oid <> 'pg_database_owner'::regrole THEN
        EXECUTE format('GRANT %s TO %s%s', owner_oid::regrole, restricted, :membership_options);
    END IF;
    SELECT string_agg(format('GRANT %s ON SCHEMA %I TO %s;', privilege, nspname, restricted), ''),
        string_agg(format('REVOKE %s ON SCHEMA %I FROM %s;', privilege, nspname, restricted), '') INTO grants, revocations
    FROM pg_namespace, unnest(ARRAY['USAGE', 'CREATE']) AS privilege
    WHERE nspname !~ '^(pg_|(information_schema|pgrekey|pgrekey_override)$)' AND (privilege = 'USAGE' OR nspname = :schema)
        AND NOT has_schema_privilege(restricted, oid, privilege);
    -- The view has no row. To decode one, a walsender would look up its file node between two versions of the view's pg_class row,
    -- which fails for good if an aborted subtransaction has had a row at the same address.
    -- A session keeps the plans of a dropped function, and scans them at each later catalog change. Calling an empty replacement frees them.
    EXECUTE concat(grants, CASE WHEN creates_schema THEN format('CREATE SCHEMA %s;', runner_name) END, format($create$
        CREATE FUNCTION %3$s() RETURNS void LANGUAGE plpgsql AS %2$L;
        GRANT EXECUTE ON FUNCTION %3$s() TO %1$s;
        CREATE MATERIALIZED VIEW %3$s AS SELECT WHERE %3$s()::text = 'row' WITH NO DATA;
        ALTER MATERIALIZED VIEW %3$s OWNER TO %1$s;
        REFRESH MATERIALIZED VIEW %3$s;
        CREATE OR REPLACE FUNCTION %3$s() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
        SELECT %3$s();$create$, restricted, format('BEGIN EXECUTE %L; END', script), runner),
        CASE WHEN creates_schema THEN format('DROP SCHEMA %s CASCADE;', runner_name) ELSE format('DROP FUNCTION %s() CASCADE;', runner) END,
        revocations);
END
