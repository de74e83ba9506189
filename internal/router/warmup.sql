-- Loads into a new backend's caches what its first statements after a cut need: the fence's
-- functions, and the planner's data on the largest tables. Range 16384 does not exist, so the calls raise.
DO $$
DECLARE
    statement text;
BEGIN
    FOREACH statement IN ARRAY ARRAY[
        'SELECT pgrekey.assert_readable(0, 16384, NULL)',
        'SELECT pgrekey.assert_writable(0, 16384, NULL)',
        'SELECT pgrekey.find_range(0, 0)'
    ] || ARRAY(
        SELECT pg_catalog.format('EXPLAIN SELECT FROM %s WHERE tableoid = 0', tgrelid::regclass)
        FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_class ON pg_class.oid = tgrelid
        WHERE tgname = 'pgrekey_check_row' ORDER BY relpages DESC LIMIT 16
    ) LOOP
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
END $$
