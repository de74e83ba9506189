-- A statement that waits for a row's lock follows an UPDATE of the row, but skips a row that has moved to another shard,
-- which it finds deleted. So it is repeated if a row has left its shard while it ran.

DROP FUNCTION IF EXISTS pgrekey.record_row_move(text, bigint, bigint), pgrekey.report_row_moves(text);
DROP TABLE IF EXISTS pgrekey.row_move;

-- The sum is the number of statements that have moved rows away from this shard.
CREATE TABLE IF NOT EXISTS pgrekey.row_departure (departure_count bigint NOT NULL) WITH (vacuum_truncate = false);
GRANT SELECT ON pgrekey.row_departure TO PUBLIC;

-- Merges the rows that no other transaction has locked, which keeps about one.
CREATE OR REPLACE FUNCTION pgrekey.record_departure() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    WITH merged AS (DELETE FROM pgrekey.row_departure
                    WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgrekey.row_departure FOR UPDATE SKIP LOCKED)) RETURNING departure_count)
    INSERT INTO pgrekey.row_departure SELECT coalesce(sum(departure_count), 0) + 1 FROM merged
$$;

-- Stores the count before a statement, or raises after it if the count has changed.
CREATE OR REPLACE FUNCTION pgrekey.check_departures(is_after_statement boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    total text;
BEGIN
    SELECT sum(departure_count) INTO total FROM pgrekey.row_departure;
    IF total IS NULL THEN
        RETURN;
    ELSIF NOT is_after_statement THEN
        total := pg_catalog.set_config('pgrekey.departure_count', total, true);
    ELSIF total IS DISTINCT FROM pg_catalog.current_setting('pgrekey.departure_count', true) THEN
        RAISE EXCEPTION 'a row moved to another shard while the statement ran' USING ERRCODE = 'PR002';
    END IF;
END $$;
