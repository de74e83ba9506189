-- Returns the JSON form of Definitions.
SELECT json_build_object(
    'relations', (
        SELECT json_agg(json_build_object(
            'schema', nspname,
            'name', relname,
            'view_query', CASE relkind WHEN 'v' THEN pg_get_viewdef(relation.oid) END,
            'view_columns', (SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = relation.oid AND relkind = 'v'),
            'has_row_security', relrowsecurity,
            'policy_sql', (
                SELECT string_agg(concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), ' ' ORDER BY polname)
                FROM pg_policy WHERE polrelid = relation.oid AND relrowsecurity)
        ) ORDER BY nspname, relname)
        FROM application_relation AS relation WHERE relkind IN ('r', 'p', 'v', 'm', 'f')),
    'functions', (
        SELECT json_agg(json_build_object(
            'name', proname,
            'language', CASE prokind WHEN 'a' THEN 'sql' ELSE lanname END,
            'extension', (
                SELECT extname FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
                WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e'),
            'body', concat_ws(E'\n', pg_get_expr(proargdefaults, 0), prosrc, pg_get_function_sqlbody(pg_proc.oid), (
                SELECT format('%s() %s()', aggtransfn, aggfinalfn) FROM pg_aggregate WHERE aggfnoid = pg_proc.oid)),
            'argument_count', pronargs,
            'is_aggregate', prokind IN ('a', 'w'),
            'returns_set', proretset,
            'is_volatile', provolatile = 'v',
            'is_immutable', provolatile = 'i',
            'takes_row', EXISTS (SELECT FROM pg_type WHERE oid = proargtypes[0] AND typtype = 'c')
        ) ORDER BY pg_proc.oid::regprocedure::text COLLATE "C")
        FROM pg_proc
        JOIN application_schema ON application_schema.oid = pronamespace
        JOIN pg_language ON pg_language.oid = prolang),
    'overrides', (
        WITH key_type AS (
            SELECT oid, typname FROM pg_type
            WHERE oid = ANY ('{int2,int4,int8,numeric,text,varchar,bpchar,name,bytea,uuid,bool,date,timestamp,timestamptz}'::regtype[])
        ), override (schema_oid, description, is_in_catalog) AS (
            SELECT typnamespace, 'type ' || oid::regtype, true FROM pg_type WHERE oid >= 16384 AND typname IN (SELECT typname FROM key_type)
            UNION ALL
            SELECT oprnamespace, 'operator ' || custom.oid::regoperator, EXISTS (
                SELECT FROM pg_operator WHERE oid < 16384 AND (oprname, oprleft, oprright) = (custom.oprname, custom.oprleft, custom.oprright))
            FROM pg_operator AS custom JOIN pg_type AS left_type ON left_type.oid = oprleft JOIN pg_type AS right_type ON right_type.oid = oprright
            -- The router derives no key from a comparison across type categories.
            WHERE custom.oid >= 16384 AND oprname = '=' AND left_type.typcategory = right_type.typcategory
                AND oprleft IN (SELECT oid FROM key_type) AND oprright IN (SELECT oid FROM key_type))
        SELECT json_agg(json_build_object('schema', nspname, 'description', description, 'is_in_catalog', is_in_catalog) ORDER BY description COLLATE "C")
        FROM override JOIN application_schema ON application_schema.oid = schema_oid),
    'implicit_code', (
        WITH expression (kind, name, relation_oid, tree) AS (
            SELECT 'default of column', attname, adrelid, adbin FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
            UNION ALL SELECT 'constraint', conname, conrelid, conbin FROM pg_constraint WHERE conislocal
            UNION ALL SELECT 'default of domain', typname, 0, typdefaultbin FROM pg_type
            UNION ALL SELECT 'index', relname, indrelid, tree FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid, LATERAL (VALUES (indexprs), (indpred)) AS part (tree)
            UNION ALL SELECT 'policy', polname, polrelid, tree FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS part (tree)
        ), inspected_builtin AS MATERIALIZED (
            SELECT oid::text FROM pg_proc WHERE oid < 16384 AND proname ~ '_to_xml|^ts_stat$|^ts_rewrite$'
        ), code (kind, name, relation_oid, sql) AS (
            -- Deparsing locks the table, so it is limited to the expressions that can reach other code.
            SELECT kind, name, relation_oid, pg_get_expr(tree, relation_oid) FROM expression
            WHERE strpos(tree::text, '{SUBLINK') > 0
                OR EXISTS (SELECT FROM regexp_matches(tree::text, ':funcid (\d+)', 'g') AS call WHERE call[1]::oid >= 16384 OR call[1] IN (TABLE inspected_builtin))
            UNION ALL
            SELECT 'trigger', tgname, tgrelid, replace(substring(pg_get_triggerdef(oid) FROM ' FOR EACH .*'), ' EXECUTE FUNCTION ', ' ')
            FROM pg_trigger WHERE NOT tgisinternal AND tgparentid = 0 AND tgenabled <> 'D' AND tgname !~ '^~?pgrekey_'
            UNION ALL
            SELECT 'rule', rulename, ev_class, substring(pg_get_ruledef(oid) FROM '\sON (?:INSERT|UPDATE|DELETE) (TO .*)')
            FROM pg_rewrite WHERE ev_type <> '1' AND ev_enabled <> 'D' AND ev_class >= 16384
            UNION ALL
            SELECT kind, name, 0, function_oid::regproc::text || '()'
            FROM (SELECT 'operator', oprname, tableoid, oid, oprcode::oid FROM pg_operator
                  UNION ALL SELECT 'cast function', proname, pg_cast.tableoid, pg_cast.oid, castfunc FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc
            ) AS object (kind, name, class_oid, object_oid, function_oid)
            WHERE object_oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e')))
        SELECT json_agg(json_build_object('kind', kind, 'name', name, 'table', formatted_name, 'sql', sql, 'is_deferrable',
                kind = 'trigger' AND EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (relation_oid, name) AND tgdeferrable)
            ) ORDER BY formatted_name, kind, name, sql COLLATE "C")
        FROM code LEFT JOIN application_relation ON application_relation.oid = relation_oid
        WHERE relation_oid = 0 OR formatted_name IS NOT NULL))
