-- Returns a problem for each object with an implicit operator = that a move would resolve differently. Such an operator is in the
-- object's tree, but not in its text. The applier and the verification evaluate is_evaluated objects with search_path = pg_catalog.
WITH dependent AS MATERIALIZED (
    SELECT classid, objid, array_agg(refobjid) AS operator_oids, bool_and(oprnamespace IN (:operator_schemas)) AS is_resolvable
    FROM pg_depend JOIN pg_operator ON (pg_operator.tableoid, pg_operator.oid) = (refclassid, refobjid)
    WHERE oprname = '=' AND oprnamespace <> 'pg_catalog'::regnamespace GROUP BY classid, objid
)
SELECT format('%s uses an operator = outside pg_catalog through IS DISTINCT FROM, NULLIF, CASE or USING, which a move cannot preserve there',
        pg_describe_object(classid, objid, 0)),
    'write the comparison with =' || CASE WHEN is_resolvable THEN '' ELSE ', or keep overloads of built-in functions out of the operator''s schema' END
FROM dependent CROSS JOIN LATERAL (
    SELECT relowner, is_evaluated, tree, sql FROM (
        SELECT adrelid, attgenerated <> '', adbin::text, pg_get_expr(adbin, adrelid)
        FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (pg_attrdef.tableoid, oid) = (classid, objid)
        UNION ALL SELECT indrelid, indisunique OR indisexclusion, concat(indexprs, indpred), pg_get_indexdef(indexrelid)
        FROM pg_index WHERE ('pg_class'::regclass, indexrelid) = (classid, objid)
        UNION ALL SELECT conrelid, false, conbin::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT ev_class, false, concat(ev_qual, ev_action), pg_get_ruledef(oid) FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT tgrelid, false, tgqual::text, pg_get_triggerdef(oid)
        FROM pg_trigger WHERE (tableoid, oid) = (classid, objid) AND tgname !~ '^[!~]?pgrekey_'
        UNION ALL SELECT polrelid, false, concat(polqual, polwithcheck), concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
        FROM pg_policy WHERE (tableoid, oid) = (classid, objid)
    ) AS part (relation_oid, is_evaluated, tree, sql) JOIN application_relation ON application_relation.oid = relation_oid
    UNION ALL
    SELECT owner_oid, false, tree, sql FROM (
        SELECT tableoid, oid, proowner, concat(prosqlbody, proargdefaults), concat(pg_get_function_sqlbody(oid), pg_get_expr(proargdefaults, 0))
        FROM pg_proc WHERE (tableoid, oid) = (classid, objid) AND pronamespace IN (SELECT oid FROM application_schema)
        UNION ALL SELECT pg_type.tableoid, pg_type.oid, typowner, conbin::text, pg_get_constraintdef(pg_constraint.oid)
        FROM pg_constraint JOIN pg_type ON pg_type.oid = contypid WHERE (pg_constraint.tableoid, pg_constraint.oid) = (classid, objid)
    ) AS code (class_oid, object_oid, owner_oid, tree, sql)
    WHERE NOT EXISTS (SELECT FROM pg_depend AS member WHERE (member.classid, member.objid, deptype) = (class_oid, object_oid, 'e'))
) AS definition (owner_oid, is_evaluated, tree, sql)
WHERE (is_evaluated OR NOT is_resolvable OR owner_oid IN (:superuser_roles))
    AND (SELECT count(*) FROM regexp_matches(tree, ':opno (\d+)', 'g') AS use WHERE use[1]::oid = ANY (operator_oids)) > regexp_count(sql, '[.]=[)]')
ORDER BY 1
