-- Returns a reason and a remedy for each privilege that the administrator lacks. docs/attach.md has the use of each.
SELECT format('role %I %s', current_user, reason), 'run ' || format(remedy, quote_ident(current_user))
FROM (
    VALUES
        (NOT (SELECT rolreplication OR rolsuper FROM pg_roles WHERE rolname = current_user),
         'cannot open replication connections', 'ALTER ROLE %s REPLICATION'),
        (NOT has_database_privilege(current_database(), 'CREATE'),
         'cannot create a schema or a publication', 'GRANT CREATE ON DATABASE ' || replace(quote_ident(current_database()), '%', '%%') || ' TO %s'),
        (NOT has_parameter_privilege('session_replication_role', 'SET'),
         'cannot apply changes without firing triggers', 'GRANT SET ON PARAMETER session_replication_role TO %s'),
        (NOT pg_has_role('pg_read_all_stats', 'USAGE'), 'cannot read the positions of the standbys', 'GRANT pg_read_all_stats TO %s'),
        (NOT pg_has_role('pg_signal_backend', 'USAGE'), 'cannot end an idle transaction that blocks a move', 'GRANT pg_signal_backend TO %s'),
        (EXISTS (SELECT FROM application_relation WHERE relforcerowsecurity AND row_security_active(oid)),
         'would not see the rows that FORCE ROW LEVEL SECURITY hides', 'ALTER ROLE %s BYPASSRLS')
    UNION ALL
    SELECT true, 'cannot use replication origins in database ' || quote_ident(current_database()),
        'GRANT EXECUTE ON FUNCTION ' || string_agg(proname, ', ' ORDER BY proname) || ' TO %s'
    FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^pg_replication_origin_(create|drop|oid|session_setup)$'
        AND NOT has_function_privilege(oid, 'EXECUTE')
    HAVING count(*) > 0
    UNION ALL
    SELECT NOT pg_has_role(relowner, 'USAGE'), format('lacks the privileges of role %s, which owns %s', relowner::regrole, min(formatted_name)),
        'GRANT ' || replace(relowner::regrole::text, '%', '%%') || ' TO %s'
    FROM application_relation WHERE relkind IN ('r', 'p', 'S') GROUP BY relowner
    UNION ALL
    -- An owner can have revoked its own privileges.
    SELECT true, format('cannot copy and apply the rows of table %s', formatted_name),
        replace(format('GRANT %s ON %s', string_agg(privilege, ', ' ORDER BY privilege), formatted_name), '%', '%%') || ' TO %s'
    FROM application_relation, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS privilege
    WHERE relkind = 'r' AND pg_has_role(relowner, 'USAGE') AND NOT has_table_privilege(oid, privilege) GROUP BY formatted_name
    UNION ALL
    SELECT DISTINCT NOT (has_schema_privilege(relnamespace, 'USAGE') AND has_schema_privilege(relnamespace, 'CREATE')),
        format('cannot create an index in schema %I', nspname), 'GRANT USAGE, CREATE ON SCHEMA ' || replace(quote_ident(nspname), '%', '%%') || ' TO %s'
    FROM application_relation WHERE relkind IN ('r', 'p')
) AS privilege_check (is_failed, reason, remedy)
WHERE is_failed
ORDER BY 1
