type_component (type_oid, component_oid) AS MATERIALIZED (
    SELECT oid, typelem FROM pg_type WHERE typelem <> 0
    UNION ALL SELECT oid, typbasetype FROM pg_type WHERE typbasetype <> 0
    UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
    UNION ALL SELECT rngmultitypid, rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
              WHERE attnum > 0 AND NOT attisdropped AND reltype <> 0
), text_format_type (type_oid) AS (
    -- xml_send omits the declaration and a newline. The receive functions of the next three types refuse the empty
    -- value. No function reads a circle with a negative radius, or the output of some jsonpath values, so the trigger
    -- of such columns has to refuse them.
    SELECT oid FROM pg_type WHERE oid = ANY ('{xml,tsquery,int2vector,oidvector,circle,jsonpath}'::regtype[]) OR typsend = 0 OR typreceive = 0
    UNION
    SELECT container.type_oid FROM type_component AS container JOIN text_format_type ON component_oid = text_format_type.type_oid
)
