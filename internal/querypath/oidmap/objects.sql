SET LOCAL search_path = pg_catalog;
SET LOCAL statement_timeout = 0;
SET LOCAL jit = off;
SELECT coalesce(json_agg(object), '[]') FROM (
    -- The name of an array type is generated, and depends on the order in which types were created.
    SELECT pg_type.oid::bigint AS oid, format('type %I.%I%s', nspname, coalesce(element.typname, pg_type.typname), left('[]', 2 * (element.oid IS NOT NULL)::integer)) AS name,
        CASE WHEN element.oid IS NOT NULL THEN 'a' ELSE pg_type.typtype END AS kind,
        coalesce(plain_range.rngsubtype, multirange.rngtypid, pg_type.typbasetype)::bigint AS inner_oid, nspname, NULL AS table_name
    FROM pg_type
    JOIN pg_namespace ON pg_namespace.oid = pg_type.typnamespace
    LEFT JOIN pg_type AS element ON element.oid = pg_type.typelem AND element.typarray = pg_type.oid
    LEFT JOIN pg_range AS plain_range ON plain_range.rngtypid = pg_type.oid
    LEFT JOIN pg_range AS multirange ON multirange.rngmultitypid = pg_type.oid
    WHERE pg_type.oid >= 16384
    UNION ALL
    SELECT pg_class.oid::bigint, format('relation %I.%I', nspname, relname), '', 0, nspname,
        CASE WHEN relkind IN ('r', 'p') THEN format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) END
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid >= 16384
) AS object
WHERE NOT starts_with(nspname, 'pg_') AND nspname <> 'pgrekey'
