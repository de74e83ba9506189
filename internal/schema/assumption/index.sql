-- Selects the JSON form of index for the index called $2 of the table with the quoted name $1.
SELECT json_build_object(
    'Predicate', coalesce(pg_get_expr(indpred, indrelid), 'true'),
    'NullsNotDistinct', indnullsnotdistinct,
    'Columns', (
        SELECT json_agg(json_build_object(
            'Expression', pg_get_indexdef(indexrelid, column_index + 1, false),
            'Collation', nullif(indcollation[column_index], 0)::regcollation::text,
            'AreNullsFirst', indoption[column_index] & 2 <> 0,
            'Operators', (
                SELECT json_object_agg(purpose, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname))
                FROM (
                    -- The strategies of a B-tree are 1 for <, 3 for = and 5 for >. Bit 0 of indoption is DESC.
                    SELECT CASE amopstrategy WHEN 3 THEN 'Conflict' WHEN 1 + 4 * (indoption[column_index] & 1) THEN 'Before'
                        ELSE 'After' END, amopopr
                    FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
                    WHERE pg_opclass.oid = indclass[column_index] AND amopstrategy IN (1, 3, 5) AND NOT indisexclusion
                    UNION ALL
                    SELECT 'Conflict', conexclop[column_index + 1] FROM pg_constraint WHERE conindid = indexrelid
                ) AS used (purpose, operator_oid)
                JOIN pg_operator ON pg_operator.oid = operator_oid)
        ) ORDER BY column_index)
        FROM generate_series(0, indnkeyatts - 1) AS column_index))
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
WHERE indrelid = to_regclass($1) AND relname = $2
