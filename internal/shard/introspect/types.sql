used_type (type_oid) AS MATERIALIZED (
    SELECT DISTINCT refobjid FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n' AND classid <> 'pg_proc'::regclass
), type_component (type_oid, component_oid) AS MATERIALIZED (
    SELECT oid, typelem FROM pg_type WHERE typelem <> 0
    UNION ALL SELECT oid, typbasetype FROM pg_type WHERE typbasetype <> 0
    UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
    UNION ALL SELECT rngmultitypid, rngsubtype FROM pg_range
    UNION ALL
    -- This omits the row types that nothing uses. pg_depend has no rows for the built-in types, whose OIDs are below 16384.
    SELECT oid, atttypid FROM pg_type,
        LATERAL (SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped OFFSET 0) AS field
    WHERE typrelid <> 0 AND (oid < 16384 OR oid IN (TABLE used_type) OR typarray IN (TABLE used_type))
), text_format_type (type_oid) AS (
    -- xml_send omits the declaration and a newline. The receive functions of the next three types refuse the empty
    -- value. No function reads a circle with a negative radius, or the output of some jsonpath values, so the trigger
    -- of such columns has to refuse them.
    SELECT oid FROM pg_type WHERE oid = ANY ('{xml,tsquery,int2vector,oidvector,circle,jsonpath}'::regtype[]) OR typsend = 0 OR typreceive = 0
    UNION
    SELECT container.type_oid FROM type_component AS container JOIN text_format_type ON component_oid = text_format_type.type_oid
)
