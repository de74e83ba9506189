-- Returns a problem for each object with an implicit operator that a move would resolve differently.
-- The applier and the verification evaluate is_evaluated objects with search_path = pg_catalog.
WITH :implicit_operator_views
SELECT format('%s uses an operator = outside pg_catalog through %s, which a move cannot preserve there',
        pg_describe_object(classid, objid, 0), string_agg(DISTINCT form, ' and ')),
    concat('write the comparison with =', ', or move ' || string_agg(DISTINCT description, ' and ') || ' out of the operator''s schema')
FROM implicit_operator JOIN operator_definition USING (classid, objid)
LEFT JOIN (:overloads) AS overload ON overload.schema_oid = implicit_operator.schema_oid AND strpos(sql, call_text) > 0
WHERE is_evaluated OR description IS NOT NULL OR owner_oid IN (:superuser_roles)
GROUP BY classid, objid ORDER BY 1
