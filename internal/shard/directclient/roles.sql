-- Returns the roles that must not log in to an old shard: all but administrators, logical consumers and monitoring.
-- $1 has the roles of the application, which count as none of these unless they are superusers.
SELECT oid, rolname::text AS name, can_use_rows,
    rolcanlogin AND has_database_privilege(oid, current_database(), 'CONNECT') AND NOT has_denial_setting AS can_log_in, has_denial_setting
FROM pg_roles AS role, LATERAL (
    SELECT EXISTS (
        SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE relkind IN ('r', 'p', 'v', 'm') AND nspname !~ '^(pg_|(information_schema|pgrekey|pgrekey_override)$)'
            AND (has_any_column_privilege(role.oid, pg_class.oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege(role.oid, pg_class.oid, 'DELETE'))
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e'))
    ), EXISTS (
        SELECT FROM pg_db_role_setting JOIN pg_database ON pg_database.oid = setdatabase
        WHERE setrole = role.oid AND datname = current_database() AND ':denial_entry' = ANY (setconfig))
) AS access (can_use_rows, has_denial_setting)
-- A role keeps its sessions when it loses LOGIN.
WHERE (rolcanlogin OR has_denial_setting OR role.oid IN (SELECT usesysid FROM pg_stat_activity))
    AND NOT rolsuper AND rolname NOT IN (session_user, ':restricted_role')
    AND (has_denial_setting OR rolname = ANY ($1::text[])
         OR NOT (rolreplication OR rolcreaterole OR pg_has_role(oid, 'pg_read_all_stats', 'USAGE') AND NOT can_use_rows))
