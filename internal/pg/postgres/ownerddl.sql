-- REFRESH MATERIALIZED VIEW runs its query as the view's owner in a security-restricted operation. That refuses
-- SET ROLE and whatever could outlast it (temporary objects, held cursors, deferred triggers), and undoes every SET.
DECLARE
    restricted CONSTANT regrole := to_regrole(':restricted_role');
    owner_oid CONSTANT oid := :owner;
    script CONSTANT text := :sql;
    -- Concurrent transactions would wait for each other's schema of the same name.
    runner_schema CONSTANT text := 'pgrekey_ddl_' || pg_backend_pid();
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
    EXECUTE concat(grants, format($create$
        CREATE SCHEMA %3$I;
        CREATE FUNCTION %3$I.run_script() RETURNS void LANGUAGE plpgsql AS %2$L;
        GRANT EXECUTE ON FUNCTION %3$I.run_script TO %1$s;
        CREATE MATERIALIZED VIEW %3$I.runner AS SELECT WHERE %3$I.run_script()::text = 'row' WITH NO DATA;
        ALTER MATERIALIZED VIEW %3$I.runner OWNER TO %1$s;
        REFRESH MATERIALIZED VIEW %3$I.runner;
        CREATE OR REPLACE FUNCTION %3$I.run_script() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
        SELECT %3$I.run_script();
        DROP SCHEMA %3$I CASCADE;$create$, restricted, format('BEGIN EXECUTE %L; END', script), runner_schema),
        revocations);
END
