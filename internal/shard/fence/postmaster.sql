-- When only the postmaster dies, a backend that waits for the standbys stops waiting and makes its
-- commit visible, and a failover can lose that commit. Backends learn of the death by the end of file
-- of a pipe, and Linux releases a process's memory before its descriptors. So if the postmaster still
-- has its memory after a statement has read its rows, none of them came from such a commit.
-- A fast shutdown ends those waits too, by signals that reach the backends one at a time.
-- The postmaster writes "stopping" into the last line of its lock file before the first of them.
-- See journal/postmaster-death.md.

-- Returns a path that exists while the postmaster has its memory, or null if the server is not on Linux or the
-- caller may not read the path. IMMUTABLE, so that it runs once in a session, whose postmaster never changes.
CREATE OR REPLACE FUNCTION pgrekey.find_postmaster_path() RETURNS text
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (pg_has_role('pg_read_server_files', 'USAGE') AND has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE')
            AND has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'EXECUTE')) THEN
        RETURN NULL;
    ELSIF split_part(pg_read_file('/proc/self/stat', 0, 20, true), ' ', 1) IS DISTINCT FROM pg_backend_pid()::text THEN
        RETURN NULL;
    END IF;
    RETURN format('/proc/%s/exe', split_part(pg_read_file('postmaster.pid', 0, 20, true), E'\n', 1));
END $$;

-- Returns true, or raises if the postmaster has exited or is shutting down. It runs for every
-- statement, so it qualifies each name and uses no operator, instead of setting search_path.
CREATE OR REPLACE FUNCTION pgrekey.assert_postmaster_alive() RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
    IF pgrekey.find_postmaster_path() IS NULL THEN
        RETURN true;
    ELSIF (pg_catalog.pg_stat_file(pgrekey.find_postmaster_path(), true)).size IS NOT NULL
          AND pg_catalog.textne(pg_catalog.pg_read_file('postmaster.pid', -9, 8, true), 'stopping') THEN
        RETURN true;
    END IF;
    RAISE EXCEPTION 'the postmaster of this shard has exited or is shutting down' USING ERRCODE = 'PR001';
END $$;

-- Reports whether assert_postmaster_alive can fail in this session. Otherwise a router confirms each answer by a heartbeat.
CREATE OR REPLACE FUNCTION pgrekey.can_check_postmaster() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
RETURN pgrekey.assert_postmaster_alive() AND pgrekey.find_postmaster_path() IS NOT NULL;
