-- Returns a reason and a remedy for each login that can both read pgrekey.marker_secret and write a table, in any role that it can become.
-- Administrators are exempt: superusers, roles with CREATEROLE, and members of the caller's role, which owns the secret.
WITH secret_reader AS MATERIALIZED (
    SELECT login.oid, login.rolname, min(reader.rolname::text) AS reader_name
    FROM pg_roles AS reader JOIN pg_roles AS login ON pg_has_role(login.oid, reader.oid, 'MEMBER')
    WHERE reader.rolbypassrls AND NOT reader.rolsuper AND pg_has_role(reader.oid, 'pg_read_all_data', 'USAGE')
        AND login.rolcanlogin AND NOT login.rolcreaterole AND NOT pg_has_role(login.oid, session_user, 'MEMBER')
    GROUP BY login.oid, login.rolname
)
SELECT format('role %I can write tables and, with BYPASSRLS and pg_read_all_data, read the secret with which it could hide its writes from a stream',
        rolname),
    format('give the reads and the writes to separate logins, or run ALTER ROLE %I NOBYPASSRLS on every shard', reader_name)
FROM secret_reader
WHERE EXISTS (
    SELECT FROM pg_roles AS writer, pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE pg_has_role(secret_reader.oid, writer.oid, 'MEMBER')
        AND relkind IN ('r', 'p', 'v') AND nspname !~ '^(pg_|(information_schema|pgrekey|pgrekey_override)$)'
        AND (has_any_column_privilege(writer.oid, pg_class.oid, 'INSERT, UPDATE') OR has_table_privilege(writer.oid, pg_class.oid, 'DELETE'))
    OFFSET 0) -- Keeps the planner from reading pg_class if secret_reader is empty.
ORDER BY 1
