-- Gives the restricted role the privileges of the tables' owners, and grants it the rest object by object.
-- pg_read_all_data and pg_write_all_data would include the password verifiers and the fence.
DECLARE
    restricted CONSTANT regrole := to_regrole(':restricted_role');
    schemas oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|(information_schema|pgrekey|pgrekey_override)$)');
    superusers oid[];
    pass integer;
    statement text;
BEGIN
    IF NOT :has_restricted_role THEN
        RETURN;
    END IF;
    superusers := ARRAY(:superuser_roles);
    -- The second pass finds what the memberships of the first do not cover.
    FOR pass IN 1..2 LOOP
        FOR statement IN
            WITH relation AS (
                SELECT * FROM pg_class WHERE relnamespace = ANY (schemas) AND relkind IN ('r', 'p', 'S')
                    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e')
            ), required (relation_oid, privileges) AS (
                SELECT oid, CASE relkind WHEN 'S' THEN 'SELECT,USAGE' ELSE 'SELECT,INSERT,UPDATE,DELETE,REFERENCES' END FROM relation
                UNION ALL
                -- The operator can have revoked a catalog from PUBLIC.
                SELECT objoid, 'SELECT' FROM pg_init_privs, aclexplode(initprivs)
                WHERE (classoid, objsubid, privtype, grantee, privilege_type) = ('pg_class'::regclass, 0, 'i', 0, 'SELECT')
                UNION ALL
                SELECT to_regclass('pgrekey.' || name), privileges FROM (VALUES
                    ('stream', 'SELECT,UPDATE'), ('copy_progress', 'SELECT,INSERT,UPDATE,DELETE'), ('inbox', 'SELECT,INSERT,DELETE'),
                    ('inbox_id_seq', 'USAGE'), ('purge_progress', 'SELECT,UPDATE'), ('lookup_receipt', 'SELECT'),
                    ('verification', 'SELECT'), ('divergent_range', 'SELECT,INSERT'),
                    ('digest_batch', 'INSERT'), ('reference_position', 'SELECT,UPDATE'),
                    ('authorized_row_move', 'SELECT,DELETE'), ('departed_row', 'SELECT,INSERT,DELETE'), ('removed_key', 'SELECT'),
                    ('pending_ddl', 'SELECT'), ('schema_state', 'SELECT'), ('lookup_queue', 'INSERT')) AS own (name, privileges)
            )
            SELECT format('GRANT %s TO %s%s', relowner::regrole, restricted, :membership_options) FROM relation
            WHERE pass = 1 AND relowner <> ALL (superusers || 'pg_database_owner'::regrole::oid) AND NOT pg_has_role(restricted, relowner, 'USAGE')
            UNION
            SELECT format('REVOKE %s FROM %s', roleid::regrole, restricted) FROM pg_auth_members
            WHERE pass = 1 AND member = restricted AND roleid = ANY (superusers)
            UNION
            -- Code that runs as the role can change its defaults.
            SELECT format('ALTER ROLE %s %s RESET ALL', restricted, 'IN DATABASE ' || quote_ident(datname))
            FROM pg_db_role_setting LEFT JOIN pg_database ON pg_database.oid = setdatabase WHERE pass = 1 AND setrole = restricted
            UNION
            SELECT format('GRANT CONNECT ON DATABASE %I TO %s', current_database(), restricted)
            WHERE pass = 2 AND NOT has_database_privilege(restricted, current_database(), 'CONNECT')
            UNION
            SELECT format('GRANT USAGE ON SCHEMA %s TO %s', schema_oid::regnamespace, restricted) FROM unnest(schemas) AS schema_oid
            WHERE pass = 2 AND NOT has_schema_privilege(restricted, schema_oid, 'USAGE')
            UNION
            SELECT format('GRANT %s ON %s TO %s', privileges, relation_oid::regclass, restricted) FROM required, string_to_table(privileges, ',') AS privilege
            WHERE pass = 2 AND NOT CASE WHEN privilege = 'USAGE' THEN has_sequence_privilege(restricted, relation_oid, privilege)
                                        ELSE has_table_privilege(restricted, relation_oid, privilege) END
            UNION
            SELECT format('ALTER TABLE %s OWNER TO %s', oid::regclass, restricted) FROM pg_class
            WHERE pass = 2 AND relnamespace = to_regnamespace('pgrekey') AND relkind = 'r' AND relname ~ '^parked_' AND relowner <> restricted
            UNION
            -- A function that runs as its caller in a trusted language confers no privilege, and CREATE TRIGGER needs EXECUTE.
            SELECT format('GRANT EXECUTE ON ROUTINE %s TO %s', pg_proc.oid::regprocedure, restricted)
            FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
            WHERE pass = 2 AND proacl IS NOT NULL AND NOT has_function_privilege(restricted, pg_proc.oid, 'EXECUTE')
                AND (pronamespace = ANY (schemas) AND (lanpltrusted AND NOT prosecdef OR prorettype = 'trigger'::regtype)
                     OR pg_proc.oid IN ('pg_replication_origin_session_setup'::regproc, 'pg_replication_origin_session_reset'::regproc,
                                        to_regproc('pgrekey.emit_marker')))
        LOOP
            -- Two concurrent grants on one object fail with "tuple concurrently updated".
            PERFORM pg_advisory_xact_lock(hashtextextended('pgrekey.restricted', 0));
            EXECUTE statement;
        END LOOP;
    END LOOP;
END
