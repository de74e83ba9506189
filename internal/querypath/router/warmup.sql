-- Compiles the functions of the fence and the lookup indexes, plans their queries, and loads the planner's data on the
-- largest tables. Range 16384 does not exist and no entry is reported, so those calls raise. The sixth call builds the generic plans.
DO $$
DECLARE
    statement text;
BEGIN
    FOREACH statement IN ARRAY ARRAY(
        SELECT call FROM pg_catalog.generate_series(1, 6), pg_catalog.unnest(ARRAY[
            'SELECT pgrekey.assert_readable(0, 16384, NULL)',
            'SELECT pgrekey.assert_writable(0, 16384, NULL)',
            'SELECT pgrekey.require_lookup_entry(0, 16384, true)'
        ]) AS call
    ) || ARRAY[
        'SELECT pgrekey.find_range(range_layout_id, 0), pgrekey.assert_readable(epoch, NULL, readable) FROM pgrekey.shard_state',
        'SELECT pgrekey.find_lookup_ranges(epoch, readable, ARRAY[0], NULL) FROM pgrekey.shard_state',
        'SELECT pgrekey.format_commit_report(''{}''), pgrekey.check_departures(false)'
    ] || ARRAY(
        SELECT pg_catalog.format('EXPLAIN SELECT FROM %s WHERE tableoid = 0', tgrelid::regclass)
        FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_class ON pg_class.oid = tgrelid
        WHERE tgname = '!pgrekey_check_row' ORDER BY relpages DESC LIMIT 16
    ) LOOP
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
END $$
