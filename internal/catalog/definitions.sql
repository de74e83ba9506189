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
            'is_aggregate', prokind IN ('a', 'w'),
            'returns_set', proretset,
            'is_volatile', provolatile = 'v',
            'is_immutable', provolatile = 'i',
            'takes_row', EXISTS (SELECT FROM pg_type WHERE oid = proargtypes[0] AND typtype = 'c')
        ) ORDER BY pg_proc.oid::regprocedure::text COLLATE "C")
        FROM pg_proc
        JOIN application_schema ON application_schema.oid = pronamespace
        JOIN pg_language ON pg_language.oid = prolang
        WHERE prokind <> 'p'))
