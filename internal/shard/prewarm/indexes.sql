-- Returns a query that reads each B-tree index on columns, the smallest first, while they fit in half of shared_buffers.
-- It reads backward, because the highest keys tend to be the newest. It returns none if the whole database fits.
SELECT query FROM (
    SELECT format('SELECT count(*) FROM (SELECT FROM ONLY %s WHERE %s ORDER BY %s OFFSET 0) AS entry',
        formatted_name, coalesce(pg_get_expr(indpred, indrelid), 'true'), (
            SELECT string_agg(concat(quote_ident(attname), CASE options & 1 WHEN 0 THEN ' DESC' END,
                                     CASE options & 2 WHEN 0 THEN ' NULLS FIRST' ELSE ' NULLS LAST' END), ', ' ORDER BY ordinal)
            FROM unnest(indkey, indoption) WITH ORDINALITY AS key_column (attnum, options, ordinal)
            JOIN pg_attribute USING (attnum) WHERE attrelid = indrelid AND ordinal <= indnkeyatts)) AS query,
        sum(byte_count) OVER (ORDER BY byte_count, indexrelid) AS total_bytes
    FROM pg_index JOIN application_relation ON oid = indrelid, pg_relation_size(indexrelid) AS byte_count
    WHERE relkind = 'r' AND indisvalid AND indexprs IS NULL AND pg_index_column_has_property(indexrelid, 1, 'orderable')
        AND byte_count > 65536
) AS candidate, pg_size_bytes(current_setting('shared_buffers')) AS cache_bytes
WHERE total_bytes <= cache_bytes / 2 AND (SELECT pg_database_size(current_database())) > cache_bytes
ORDER BY total_bytes
