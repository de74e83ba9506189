-- Selects the catalog.ForeignKey called $2 of the table with the quoted name $1 or of its ancestors,
-- and the condition that joins the referenced table to pgrekey_child with the constraint's own operators and collations.
SELECT json_build_object(
        'columns', json_agg(child.attname), 'referenced_columns', json_agg(parent.attname),
        'referenced_table', format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""'))),
    string_agg(format('%I%s OPERATOR(%s.%s) pgrekey_child.%I%s%s',
        parent.attname, '::' || format_type(nullif(oprleft, parent.atttypid), -1), oprnamespace::regnamespace, oprname,
        child.attname, '::' || format_type(nullif(oprright, child.atttypid), -1),
        ' COLLATE ' || nullif(parent.attcollation, 0)::regcollation::text), ' AND ')
FROM pg_constraint
JOIN pg_class ON pg_class.oid = confrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
CROSS JOIN unnest(conkey, confkey, conpfeqop) AS pair (child_number, parent_number, operator_oid)
JOIN pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, child_number)
JOIN pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number)
JOIN pg_operator ON pg_operator.oid = operator_oid
WHERE contype = 'f' AND conparentid = 0 AND conname = $2
    AND conrelid IN (SELECT to_regclass($1) UNION SELECT pg_partition_ancestors(to_regclass($1)))
GROUP BY pg_constraint.oid, nspname, relname
