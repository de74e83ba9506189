-- When only the postmaster dies, a backend that waits for the standbys stops waiting and makes its
-- commit visible, and a failover can lose that commit. Backends learn of the death by the end of file
-- of a pipe, and Linux releases a process's memory before its descriptors. So if the postmaster still
-- has its memory after a statement has read its rows, none of them came from such a commit.
-- A fast shutdown ends those waits too, by signals that reach the backends one at a time.
-- The postmaster writes "stopping" into the last line of its lock file before the first of them.
-- See journal/decisions/postmaster-death.md.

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

-- Returns true, and sends the size of the server's log, or 0 if a warning would not change it at once. A pipe has the size 0.
-- Without O_APPEND, which is 02000 in the octal flags of the descriptor, a message can overwrite earlier ones.
CREATE OR REPLACE FUNCTION pgrekey.report_log_size() RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE INFO '%', CASE WHEN current_setting('log_destination') ~* 'stderr' AND current_setting('log_min_messages') IN ('notice', 'warning')
            AND pg_read_file('/proc/self/fdinfo/2', 0, 100, true) ~ 'flags:\s+[0-7]*[2367][0-7]{3}\n'
        THEN coalesce((pg_stat_file('/proc/self/fd/2', true)).size, 0) ELSE 0 END USING ERRCODE = 'PR041';
    RETURN true;
END $$;

-- Returns true if the session's commit either logs that warning, or is on a server whose log no router relies on.
-- It lowers log_min_messages if its owner may, for the transaction if is_local and else for the session.
CREATE OR REPLACE FUNCTION pgrekey.require_logged_warnings(is_local boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    level_source text;
BEGIN
    IF current_setting('pgrekey.log_size', true) IS NULL OR current_setting('log_min_messages') ~ '^(debug[1-5]?|info|notice|warning)$' THEN
        RETURN true;
    ELSIF has_parameter_privilege('log_min_messages', 'SET') THEN
        RETURN set_config('log_min_messages', 'warning', is_local) IS NOT NULL;
    ELSIF pgrekey.find_postmaster_path() IS NULL THEN
        RETURN true;
    ELSIF EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS entry WHERE starts_with(entry, 'log_min_messages=')) THEN
        RETURN true;
    END IF;
    level_source := (SELECT source FROM pg_settings WHERE name = 'log_min_messages');
    IF level_source IN ('configuration file', 'command line') THEN
        RETURN true;
    END IF;
    -- A router replaces a session that still has a former default of its role.
    RAISE EXCEPTION 'log_min_messages = % is not supported: it would hide the warning of a commit that no standby has', current_setting('log_min_messages')
        USING ERRCODE = CASE level_source WHEN 'session' THEN '0A000' ELSE '40001' END,
            HINT = format('Set it to warning, or run GRANT SET ON PARAMETER log_min_messages TO %I.', current_user);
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
        -- pool/serverlog.go says why. The path is the backend's standard error.
        RETURN pg_catalog.current_setting('pgrekey.log_size', true) IS NULL
            OR pg_catalog.texteq(pg_catalog.current_setting('pgrekey.log_size'), (pg_catalog.pg_stat_file('/proc/self/fd/2', true)).size::pg_catalog.text)
            OR pgrekey.report_log_size();
    END IF;
    RAISE EXCEPTION 'the postmaster of this shard has exited or is shutting down' USING ERRCODE = 'PR001';
END $$;

-- Reports whether assert_postmaster_alive can fail in this session. Otherwise a router confirms each answer by a heartbeat.
CREATE OR REPLACE FUNCTION pgrekey.can_check_postmaster() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
RETURN pgrekey.assert_postmaster_alive() AND pgrekey.find_postmaster_path() IS NOT NULL;

-- The next two functions are fencesql.FormatRowAgeCheck. pool/rowage.go says why.
-- This one is IMMUTABLE, so it reports each new plan, which can result from an exposed commit of DDL.
CREATE OR REPLACE FUNCTION pgrekey.report_snapshot() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    RAISE INFO '%', pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) USING ERRCODE = 'PR042';
    RETURN true;
END $$;

-- Returns true, and reports the snapshot if row_xmin, which lacks its epoch, can lie between pgrekey.replicated_xid and the snapshot's xmax.
-- Its cost makes it the last condition. It qualifies each name instead of setting search_path.
CREATE OR REPLACE FUNCTION pgrekey.check_row_age(row_xmin xid) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE COST 1000 AS $$
DECLARE
    replicated_id CONSTANT bigint := nullif(pg_catalog.current_setting('pgrekey.replicated_xid', true), '');
BEGIN
    IF pg_catalog.int8ge(pg_catalog.int8and(pg_catalog.int8mi(row_xmin::pg_catalog.text::bigint, replicated_id), 4294967295),
        pg_catalog.int8mi(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::bigint, replicated_id))
    THEN
        RETURN true;
    END IF;
    RAISE INFO '%', pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) USING ERRCODE = 'PR042';
    RETURN true;
END $$;
