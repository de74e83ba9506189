-- A transaction can move a row away and back. One server would have a chain of updates, which a concurrent writer follows.
-- Here the writer finds a deleted row, and its snapshot lacks the inserted one. So the transaction
-- raises a count, and a statement that locks rows is repeated if the count changed while it ran.

CREATE TABLE IF NOT EXISTS pgrekey.row_return (return_count bigint NOT NULL) WITH (vacuum_truncate = false);
-- Has been called if row_return can have a row. Every write reads it, which is cheaper than a query.
CREATE SEQUENCE IF NOT EXISTS pgrekey.has_row_returns;
GRANT SELECT ON pgrekey.row_return, pgrekey.has_row_returns TO PUBLIC;

-- Merges the rows that no other transaction has locked, so that none waits.
CREATE OR REPLACE FUNCTION pgrekey.record_row_return() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT nextval('pgrekey.has_row_returns'), set_config('pgrekey.has_own_return', 'on', true);
    WITH merged AS (DELETE FROM pgrekey.row_return WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgrekey.row_return FOR UPDATE SKIP LOCKED))
                    RETURNING return_count)
    INSERT INTO pgrekey.row_return SELECT coalesce(sum(return_count), 0) + 1 FROM merged
$$;

-- Returns null instead of 0. STABLE, so that it uses the caller's snapshot.
CREATE OR REPLACE FUNCTION pgrekey.count_row_returns() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT pg_catalog.sum(return_count) FROM pgrekey.row_return);
END $$;

-- Returns true or raises. Must remain VOLATILE, for its new snapshot. It reports the count, unless that includes an uncommitted return.
CREATE OR REPLACE FUNCTION pgrekey.refuse_row_returns(earlier_count bigint) RETURNS boolean LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    IF pgrekey.count_row_returns() IS DISTINCT FROM earlier_count THEN
        RAISE EXCEPTION 'a row left this shard and returned while the statement ran' USING ERRCODE = 'PR002', TABLE = 'row_return';
    ELSIF earlier_count IS NOT NULL AND pg_catalog.current_setting('pgrekey.has_own_return', true) IS DISTINCT FROM 'on' THEN
        RAISE INFO '%', earlier_count USING ERRCODE = 'PR032';
    END IF;
    RETURN true;
END $$;
