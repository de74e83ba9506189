-- Chooses how the WAL identifies the old rows of table $1, whose row identity is the columns $2 and whose primary key is $3.
-- new_clause is null if the replica identity remains. logged_values is null if the table needs no trigger.
WITH relation AS (SELECT oid, relreplident FROM pg_class WHERE oid = $1::text::regclass),
candidate AS (
    SELECT quote_ident(c.relname) AS name, is_present, array_agg(a.attname::text) AS columns
    FROM relation JOIN pg_index i ON i.indrelid = relation.oid JOIN pg_class c ON c.oid = i.indexrelid
    JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1]),
    LATERAL (SELECT relation.relreplident = 'd' AND indisprimary OR relation.relreplident = 'i' AND indisreplident) AS flag (is_present)
    WHERE i.indisunique AND i.indisvalid AND i.indimmediate AND i.indpred IS NULL AND i.indexprs IS NULL
    -- Since PostgreSQL 18, attnotnull is also set for a NOT VALID constraint, beside which rows can have NULL.
    GROUP BY 1, 2 HAVING bool_and(a.attnotnull AND (a.attgenerated = '' OR is_present) AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND contype = 'n' AND NOT convalidated AND conkey[1] = a.attnum))
),
choice AS (
    -- Updates of a published table fail if its replica identity has a virtual column.
    SELECT 1 AS priority, NULL AS new_clause, $2::text[] AS columns FROM relation
    WHERE relreplident = 'f' AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation.oid AND attgenerated = 'v')
    -- The application's publications and subscribers can depend on the columns of the present replica identity.
    UNION ALL SELECT CASE WHEN is_present THEN 2 ELSE 3 END, CASE WHEN NOT is_present THEN 'USING INDEX ' || name END, columns
    FROM candidate WHERE columns @> ($2::text[] || (SELECT columns FROM candidate WHERE is_present))
    UNION ALL SELECT 4, 'FULL', $2::text[] WHERE cardinality($3::text[]) = 0
    UNION ALL SELECT 5, NULL, columns FROM candidate WHERE is_present
    UNION ALL SELECT 6, 'USING INDEX ' || name, columns FROM candidate WHERE columns @> $3::text[]
    UNION ALL SELECT 7, 'FULL', $2::text[]
)
SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
        (SELECT 'USING INDEX ' || quote_ident(c.relname) FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
         WHERE i.indrelid = relation.oid AND i.indisreplident), 'DEFAULT') END AS original_clause,
    new_clause, logged_values, can_contain_text
FROM relation, (SELECT * FROM choice ORDER BY priority, cardinality(columns), new_clause LIMIT 1) AS chosen, LATERAL (
    -- Like pgoutput, the trigger uses the output function of a type that has no send function.
    SELECT string_agg(format(CASE typsend::oid WHEN 0 THEN 'pg_catalog.concat(OLD.%I)' ELSE 'OLD.%I' END, attname), ', ' ORDER BY attnum),
        bool_or(typlen < 0 OR typcategory IN ('E', 'S') OR typsend::oid = 0)
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = relation.oid AND attname = ANY ($2::text[] || columns) AND attgenerated = '' AND NOT columns @> $2::text[]
) AS logged (logged_values, can_contain_text)
