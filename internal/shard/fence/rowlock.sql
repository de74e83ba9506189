-- Returns true if row_xmax, a row's nonzero xmax, is the ID of a running transaction other than the caller's.
-- It returns false if the value can also be the ID of a multixact, or of one of the caller's subtransactions.
CREATE OR REPLACE FUNCTION pgrekey.is_locked_by_other(row_xmax xid) RETURNS boolean LANGUAGE plpgsql STABLE STRICT COST 1 AS $$
DECLARE
    next_id bigint := pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::bigint;
    locker_id bigint := next_id + (((row_xmax::text::bigint - next_id) << 32) >> 32);
BEGIN
    IF locker_id >= pg_catalog.txid_current_if_assigned() THEN
        RETURN false;
    ELSIF pg_catalog.mxid_age(row_xmax) > 0 THEN
        IF pg_catalog.mxid_age(row_xmax) <= (
            SELECT pg_catalog.mxid_age(datminmxid) FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()) THEN
            RETURN false;
        END IF;
    END IF;
    RETURN pg_catalog.txid_status(locker_id) = 'in progress';
END $$
