-- The common table expressions of ImplicitOperatorViews. They read only the objects that depend on an operator outside pg_catalog.
operator_dependent AS MATERIALIZED (
    SELECT DISTINCT classid, objid FROM pg_depend WHERE refclassid = 'pg_operator'::regclass AND refobjid >= 16384
), operator_definition AS MATERIALIZED (
    SELECT * FROM operator_dependent CROSS JOIN LATERAL (
        SELECT relowner, is_evaluated, tree, sql FROM (
            SELECT adrelid, attgenerated <> '', adbin::text, pg_get_expr(adbin, adrelid)
            FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (pg_attrdef.tableoid, oid) = (classid, objid)
            UNION ALL SELECT indrelid, indisunique OR indisexclusion, concat(indexprs, indpred), pg_get_indexdef(indexrelid)
            FROM pg_index JOIN pg_class ON oid = indexrelid
            WHERE (pg_class.tableoid, oid) = (classid, objid) AND indisvalid AND relname !~ '^pgrekey_'
            UNION ALL SELECT conrelid, false, conbin::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE (tableoid, oid) = (classid, objid)
            UNION ALL SELECT ev_class, false, concat(ev_qual, ev_action), pg_get_ruledef(oid)
            FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)
            UNION ALL SELECT tgrelid, false, tgqual::text, pg_get_triggerdef(oid)
            FROM pg_trigger WHERE (tableoid, oid) = (classid, objid) AND tgname !~ '^[!~]?pgrekey_'
            UNION ALL SELECT polrelid, false, concat(polqual, polwithcheck),
                concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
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
), implicit_operator AS (
    SELECT DISTINCT classid, objid, form, pg_operator.oid AS operator_oid, oprnamespace AS schema_oid
    FROM operator_definition, (VALUES
            ('IS DISTINCT FROM or NULLIF', '[{](?:DISTINCT|NULLIF)EXPR :opno \d+'),
            ('CASE', '[{]CASEWHEN :expr [{]OPEXPR :opno \d+[^{]*(?:[{](?:RELABELTYPE|FUNCEXPR|COERCEVIAIO) [^{]*)*[{]CASETESTEXPR '),
            ('USING', ':usingClause [(].*? :rtindex '),
            ('a row comparison', ':opnos [(][^)]*'),
            ('a row comparison', ':testexpr [{]BOOLEXPR .*? :operName ')) AS implicit_form (form, pattern),
        regexp_matches(tree, pattern, 'g') AS site, regexp_matches(site[1], ':opnos? [(o ]*([\d ]+)', 'g') AS oid_list, pg_operator
    WHERE pg_operator.oid = ANY (string_to_array(trim(oid_list[1]), ' ')::oid[]) AND oprnamespace <> 'pg_catalog'::regnamespace
        -- The text of a row comparison qualifies all its operators if the first needs it.
        AND (form <> 'a row comparison' OR substring(site[1] FROM '\d+')::oid < 16384)
)
