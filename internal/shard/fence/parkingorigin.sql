-- Downstream consumers skip the changes that have a replication origin, so the delete of a parked row gets change.ParkingOrigin.
--
-- An origin outlasts an error, and would hide the session's later writes, also from the move. So a notice precedes its setup and
-- follows its reset, and the router closes a connection whose batch lacks the second. No such batch commits.

-- Returns false if the origin is unavailable: the role lacks a grant, or the server cannot track another.
CREATE OR REPLACE FUNCTION pgrekey.acquire_parking_origin() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    deadline CONSTANT timestamptz := clock_timestamp() + interval '1 s';
BEGIN
    IF NOT has_function_privilege('pg_replication_origin_session_reset()', 'EXECUTE') THEN
        RETURN false;
    END IF;
    RAISE INFO 'acquired' USING ERRCODE = 'PR055';
    LOOP
        BEGIN
            PERFORM pg_replication_origin_session_setup('pgrekey_parking');
            RETURN true;
        EXCEPTION WHEN undefined_object OR insufficient_privilege OR configuration_limit_exceeded THEN
            RAISE INFO 'released' USING ERRCODE = 'PR055';
            RETURN false;
        WHEN object_in_use THEN -- An origin admits one session.
            EXIT WHEN clock_timestamp() > deadline;
            PERFORM pg_sleep(0.001);
        END;
    END LOOP;
    RAISE INFO 'released' USING ERRCODE = 'PR055';
    PERFORM pgrekey.raise_refusal('PR002', 'another session keeps replication origin pgrekey_parking');
END $$;

CREATE OR REPLACE FUNCTION pgrekey.release_parking_origin() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_replication_origin_session_reset();
    RAISE INFO 'released' USING ERRCODE = 'PR055';
    RETURN true;
END $$;

-- Reports whether another program has a logical slot here that can decode relation or, if that is null, any table.
CREATE OR REPLACE FUNCTION pgrekey.has_consumer(relation regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_get_replication_slots()
        WHERE datoid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND NOT starts_with(slot_name, 'pgrekey_')
            AND (plugin <> 'pgoutput' OR relation IS NULL OR EXISTS (
                SELECT FROM pg_publication, pg_get_publication_tables(pubname) AS published
                WHERE NOT starts_with(pubname, 'pgrekey_') AND pubdelete
                    AND (published.relid = relation OR published.relid IN (SELECT relid FROM pg_partition_ancestors(relation))))));
END $$;
