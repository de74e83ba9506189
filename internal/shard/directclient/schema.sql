-- The backends that have served a router. A row belongs to the present backend with its process_id if that started earlier.
CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.routed_session (process_id integer PRIMARY KEY, registration_time timestamptz NOT NULL);

CREATE OR REPLACE FUNCTION pgrekey.register_routed_session() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgrekey.routed_session VALUES (pg_backend_pid(), clock_timestamp())
    ON CONFLICT (process_id) DO UPDATE SET registration_time = excluded.registration_time;
    -- Listing the backends costs more than the insert, so few calls delete the rows of ended ones.
    IF random() < 0.01 THEN
        DELETE FROM pgrekey.routed_session WHERE process_id IN (
            SELECT process_id FROM pgrekey.routed_session
            WHERE registration_time < now() AND process_id NOT IN (SELECT pid FROM pg_stat_get_activity(NULL)) FOR UPDATE SKIP LOCKED);
    END IF;
END $$;

-- Counts the client sessions of all databases for the connection budget of pool/budget.go.
-- internal_count has those of controllers and agents, and direct_count those that are neither theirs nor a router's.
CREATE OR REPLACE FUNCTION pgrekey.count_sessions(OUT routed_count bigint, OUT internal_count bigint, OUT direct_count bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SELECT count(process_id), count(*) FILTER (WHERE process_id IS NULL AND starts_with(application_name, 'pgrekey')),
           count(*) FILTER (WHERE process_id IS NULL AND NOT starts_with(application_name, 'pgrekey'))
    INTO routed_count, internal_count, direct_count
    FROM pg_stat_get_activity(NULL) LEFT JOIN pgrekey.routed_session ON process_id = pid AND registration_time >= backend_start
    WHERE backend_type = 'client backend';
END $$;

-- server_limit is the number of client sessions of all databases from which this one refuses a further one, apart from superusers' reserve.
-- role_limit is the CONNECTION LIMIT of the caller's login, or -1, and role_count the number of its sessions.
CREATE OR REPLACE FUNCTION pgrekey.read_connection_limits(OUT server_limit bigint, OUT role_limit integer, OUT role_count bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    role_id oid;
    database_id oid;
    database_limit integer;
BEGIN
    SELECT login.oid, CASE WHEN rolsuper THEN -1 ELSE rolconnlimit END, pg_database.oid, nullif(datconnlimit, -1)
    INTO role_id, role_limit, database_id, database_limit
    FROM pg_stat_get_activity(pg_backend_pid()) JOIN pg_roles AS login ON login.oid = usesysid JOIN pg_database ON pg_database.oid = datid;
    SELECT least(current_setting('max_connections')::integer - coalesce(current_setting('reserved_connections', true)::integer, 0),
                 database_limit + count(*) FILTER (WHERE datid <> database_id)), count(*) FILTER (WHERE usesysid = role_id)
    INTO server_limit, role_count
    FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend';
    role_limit := coalesce(role_limit, -1);
END $$;

-- The changes of the database's CONNECT privileges that AdmitLogins undoes. A null role_name is PUBLIC.
CREATE TABLE IF NOT EXISTS pgrekey.connect_change (role_name text, is_revoked boolean NOT NULL, is_grantable boolean NOT NULL);
