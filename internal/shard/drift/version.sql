-- Returns a hash of the transaction ids that wrote the catalog rows of the application's
-- objects. VACUUM and ANALYZE update pg_class in place, so they do not change it. A
-- materialized view is represented by its rule, because REFRESH rewrites its other rows.
-- A sequence is represented by its declaration, because pgrekey alters it at any time.
WITH relation AS MATERIALIZED (SELECT oid, relkind FROM application_relation WHERE relkind IN ('r', 'p', 'v', 'S', 'c', 'f', 'm'))
SELECT hashtext(concat(sum(hashtext(writer::text)), ' ', (
    SELECT sum(hashtext(ROW(oid, relname, relnamespace, relowner, relacl, relpersistence,
                            seqtypid, seqmin, max_value, increment, seqcycle)::text))
    FROM pg_sequence JOIN pgrekey.declared_sequence USING (seqrelid) JOIN pg_class ON oid = seqrelid
    WHERE oid IN (SELECT oid FROM relation))))
FROM (
    SELECT xmin FROM pg_class WHERE oid IN (SELECT oid FROM relation WHERE relkind NOT IN ('m', 'S'))
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM relation))
    UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM relation)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid IN (SELECT oid FROM relation) AND indexrelid <> ALL (:omitted_indexes)
    UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid IN (SELECT oid FROM relation)
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relation)
    UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relation)
    UNION ALL SELECT xmin FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL SELECT xmin FROM pg_constraint WHERE connamespace IN (SELECT oid FROM application_schema)
    -- 16384 is the first OID that initdb does not assign.
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typnamespace IN (SELECT oid FROM application_schema)
    UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM application_schema)
    UNION ALL SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_extension
    UNION ALL SELECT xmin FROM pg_publication
    UNION ALL SELECT xmin FROM pg_publication_rel
) AS catalog_row (writer)
