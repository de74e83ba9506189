-- Returns the statement that computes what a dump of the schema omits, or no row: the rows of materialized views, and extended statistics.
-- A view can read another through a function, so failed refreshes are repeated while any succeeds. One that keeps failing
-- must not stop the move; drift.Compare reports it if its rows can reach a client.
WITH pending AS (
    SELECT ARRAY(SELECT formatted_name FROM application_relation WHERE relkind = 'm' AND relispopulated ORDER BY oid) AS view_names,
        (SELECT string_agg(formatted_name, ', ') FROM application_relation WHERE oid IN (SELECT stxrelid FROM pg_statistic_ext)) AS analyzed_names
)
SELECT concat('ANALYZE ' || analyzed_names || ';', 'DO ', quote_literal(format($block$
    DECLARE
        remaining text[] := %L;
        attempted text[];
        view_name text;
    BEGIN
        SET LOCAL row_security = on; -- The policies of a view's owner select its rows.
        WHILE remaining IS DISTINCT FROM attempted LOOP
            attempted := remaining;
            FOREACH view_name IN ARRAY attempted LOOP
                BEGIN
                    EXECUTE 'REFRESH MATERIALIZED VIEW ' || view_name || '; ANALYZE ' || view_name;
                    remaining := array_remove(remaining, view_name);
                EXCEPTION WHEN OTHERS THEN
                    RAISE LOG 'cannot refresh materialized view %%: %%', view_name, SQLERRM;
                END;
            END LOOP;
        END LOOP;
    END$block$, view_names)))
FROM pending WHERE view_names <> '{}' OR analyzed_names IS NOT NULL
