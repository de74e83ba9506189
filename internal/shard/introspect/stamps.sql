-- Returns the fields of stamp. It deparses nothing and reads each catalog once. 16384 is the first OID that initdb does not assign.
WITH catalog_row (relation_oid, is_column, xmin, ctid) AS (
    SELECT attrelid, true, xmin, ctid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
    UNION ALL SELECT adrelid, true, xmin, ctid FROM pg_attrdef
    UNION ALL SELECT coalesce(indrelid, oid), false, pg_class.xmin, pg_class.ctid FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
    UNION ALL SELECT indrelid, false, xmin, ctid FROM pg_index
    UNION ALL SELECT inhrelid, false, xmin, ctid FROM pg_inherits
    UNION ALL SELECT conrelid, false, xmin, ctid FROM pg_constraint
    UNION ALL SELECT tgrelid, false, xmin, ctid FROM pg_trigger
), row_version AS MATERIALIZED (
    -- One transaction can write a row twice, but not at the same ctid.
    SELECT relation_oid, sum(hash) AS all_rows, sum(hash) FILTER (WHERE is_column) AS column_rows
    FROM (SELECT relation_oid, is_column, hashtidextended(ctid, xmin::text::bigint) AS hash FROM catalog_row OFFSET 0) AS hashed GROUP BY 1
), used_row_type AS MATERIALIZED (
    SELECT typrelid AS relation_oid FROM pg_type WHERE typrelid >= 16384 AND (oid IN (TABLE used_type) OR typarray IN (TABLE used_type))
)
-- The definition of an ordinary table without rules and policies depends only on its own rows, its root's columns, and the other stamps.
SELECT 'relation', oid::bigint, formatted_name,
    CASE WHEN relkind = 'r' AND NOT relhasrules AND oid NOT IN (SELECT polrelid FROM pg_policy)
         THEN concat_ws(' ', own.all_rows, root_oid, root.column_rows, oid IN (TABLE used_row_type)) ELSE '' END
FROM (SELECT oid, formatted_name, relkind, relhasrules, CASE WHEN relispartition THEN pg_partition_root(oid)::oid END AS root_oid
      FROM application_relation WHERE relkind NOT IN ('i', 'I') OFFSET 0) AS relation
JOIN row_version AS own ON own.relation_oid = oid
LEFT JOIN row_version AS root ON root.relation_oid = root_oid
UNION ALL
SELECT *, '' FROM (
    SELECT 'row type', relation_oid::bigint, concat(column_rows) FROM used_row_type JOIN row_version USING (relation_oid)
    UNION ALL
    -- A foreign key names the columns of another table, and an expression can name an index.
    SELECT 'referenced ' || refobjsubid, refobjid::bigint,
        concat(refobjid::regclass, ' ', (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (refobjid, refobjsubid)))
    FROM (SELECT DISTINCT refobjid, refobjsubid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND deptype = 'n') AS referenced
    UNION ALL
    SELECT 'function', oid::bigint, concat_ws(' ', pronamespace, proname) FROM pg_proc
    WHERE oid >= 16384 AND pronamespace IS DISTINCT FROM (SELECT to_regnamespace('pgrekey')::oid)
    UNION ALL
    -- An array type has the name of its element.
    SELECT 'type', oid::bigint, concat(xmin, ctid, ARRAY(SELECT concat(xmin, ctid) FROM pg_constraint WHERE contypid = pg_type.oid ORDER BY 1))
    FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typsubscript <> 'array_subscript_handler'::regproc
    UNION ALL SELECT 'enum label', oid::bigint, enumlabel::text FROM pg_enum
    UNION ALL SELECT 'schema', oid::bigint, nspname::text FROM pg_namespace
    UNION ALL
    -- A new row of these catalogs can also change a definition.
    SELECT 'other', 0, md5(string_agg(version, ' ' ORDER BY version)) FROM (
        SELECT concat(xmin, ctid) FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_opclass WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_amop WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_collation WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_ts_config WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_ts_dict WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_extension
        UNION ALL SELECT concat(xmin, ctid) FROM pg_auth_members
        UNION ALL SELECT concat(datdba) FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT ROW(oid, rolname, rolsuper, rolinherit)::text FROM pg_roles
    ) AS other (version)
) AS object
