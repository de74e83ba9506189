-- Returns the JSON form of Definitions. It prefers the SQL of fence/recordedsql.sql, for which it needs no table lock.
SELECT json_build_object(
    'relations', (
        SELECT json_agg(json_build_object(
            'schema', nspname,
            'name', relname,
            'columns', (
                SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute
                WHERE attrelid = relation.oid AND relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped),
            'column_types_hash', (
                SELECT md5(array_agg(ROW(attname, format_type(atttypid, NULL)) ORDER BY attname)::text) FROM pg_attribute
                WHERE attrelid = relation.oid AND attnum > 0 AND NOT attisdropped),
            'generated_keys', (
                SELECT json_agg(json_build_object('name', index_name, 'columns', names,
                    'generated_column', CASE WHEN indisunique AND indimmediate THEN generated_names[1] END,
                    'uses_other_columns', indexprs IS NOT NULL OR indpred IS NOT NULL OR indisexclusion) ORDER BY index_name)
                FROM pg_index, LATERAL (SELECT relname FROM pg_class WHERE oid = indexrelid OFFSET 0) AS index_relation (index_name), LATERAL (
                    SELECT array_agg(attname ORDER BY attnum) AS names, array_agg(attname ORDER BY attnum) FILTER (WHERE attidentity <> ''
                        OR pg_get_expr(CASE WHEN attgenerated = '' THEN adbin END, 0) ~ (TABLE unique_default)) AS generated_names
                    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
                    WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])) AS index_keys
                WHERE indrelid = relation.oid AND relkind = 'r' AND (indisunique OR indisexclusion) AND indisvalid
                    AND NOT starts_with(index_name, 'pgrekey_')),
            'view_query', CASE relkind WHEN 'v' THEN coalesce(
                (SELECT pgrekey.find_recorded_sql(oid, 'ev_action') FROM pg_rewrite WHERE ev_class = relation.oid AND ev_type = '1'), pg_get_viewdef(relation.oid)) END,
            'view_columns', (SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = relation.oid AND relkind = 'v'),
            'is_definer_view', relkind = 'v' AND NOT EXISTS (
                SELECT FROM pg_options_to_table((SELECT reloptions FROM pg_class WHERE oid = relation.oid))
                WHERE CASE option_name WHEN 'security_invoker' THEN option_value::boolean END),
            'has_row_security', relrowsecurity,
            'has_write_only_rows', relrowsecurity AND EXISTS (
                SELECT FROM pg_policy AS policy WHERE polrelid = relation.oid AND CASE WHEN polpermissive
                    THEN polcmd IN ('w', 'd') AND NOT EXISTS (
                        SELECT FROM pg_policy WHERE polrelid = relation.oid AND polpermissive AND polcmd IN ('r', '*')
                            AND (polroles = '{0}' OR polroles @> policy.polroles)
                            AND coalesce(pgrekey.find_recorded_sql(oid, 'polqual'), pg_get_expr(polqual, polrelid))
                                IN ('true', coalesce(pgrekey.find_recorded_sql(policy.oid, 'polqual'), pg_get_expr(policy.polqual, polrelid))))
                    ELSE polcmd = 'r' END),
            'defaults', (
                SELECT json_object_agg(attname, sql) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
                    pg_get_expr(CASE WHEN attgenerated = ''
                        THEN coalesce(adbin, (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid)) END, 0) AS sql
                WHERE attrelid = relation.oid AND (attidentity <> '' OR (atthasdef OR atttypid >= 16384) AND sql IS NOT NULL)),
            'identity_sequences', (
                SELECT json_object_agg(attname, pg_get_serial_sequence(coalesce(pg_partition_root(attrelid), attrelid)::text, attname))
                FROM pg_attribute WHERE attrelid = relation.oid AND attidentity <> ''),
            'time_defaults', (
                SELECT json_object_agg(attname, sql) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
                    -- Deparsing without a relation takes no lock.
                    pg_get_expr(CASE WHEN attgenerated = '' THEN coalesce(adbin, (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid)) END, 0) AS sql
                WHERE attrelid = relation.oid AND (atthasdef OR atttypid >= 16384)
                    AND sql ~ '\m(now|(transaction|statement)_timestamp)\(\)|\m(CURRENT_(DATE|TIME)|LOCALTIME)|''now''::text\)::(time|date)'),
            -- The functions are now, transaction_timestamp and statement_timestamp.
            -- Operations 0 to 8 are CURRENT_DATE to LOCALTIMESTAMP(n).
            'time_check_sql', (
                SELECT string_agg(coalesce(pgrekey.find_recorded_sql(oid, 'conbin'), pg_get_expr(conbin, conrelid)), '; ' ORDER BY conname) FROM (
                    -- OFFSET keeps the pattern from being tested on every constraint for each relation.
                    SELECT oid, conname, conrelid, conbin FROM pg_constraint WHERE conrelid = relation.oid
                    UNION ALL
                    SELECT oid, conname, conrelid, conbin FROM pg_constraint WHERE conrelid = 0 AND contypid = ANY (ARRAY(
                        SELECT atttypid FROM pg_attribute WHERE attrelid = relation.oid AND atttypid >= 16384)) OFFSET 0) AS own_constraint
                WHERE conbin::text ~ ':funcid (1299|2647|2648) |SQLVALUEFUNCTION :op [0-8] '),
            'unreadable_columns', CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation.oid AND attacl IS NOT NULL)
                OR EXISTS (SELECT FROM aclexplode(relacl) WHERE NOT has_table_privilege(grantee, relation.oid, 'SELECT')) THEN (
                SELECT json_object_agg(rolname, ARRAY(
                    SELECT attname FROM pg_attribute WHERE attrelid = relation.oid AND attnum > 0
                        AND NOT has_column_privilege(pg_roles.oid, attrelid, attnum, 'SELECT') ORDER BY attnum) ORDER BY rolname)
                FROM pg_roles WHERE rolname <> 'pg_write_all_data'
                    AND (has_any_column_privilege(pg_roles.oid, relation.oid, 'SELECT, UPDATE')
                         OR has_table_privilege(pg_roles.oid, relation.oid, 'DELETE'))
                    AND NOT has_table_privilege(pg_roles.oid, relation.oid, 'SELECT')) END,
            'has_column_privileges', EXISTS (
                SELECT FROM pg_attribute, aclexplode(attacl) WHERE attrelid = relation.oid AND privilege_type = 'INSERT'),
            'grants_access', relkind = 'v' AND EXISTS (
                SELECT FROM aclexplode(relacl), pg_rewrite JOIN pg_depend ON (classid, objid) = ('pg_rewrite'::regclass, pg_rewrite.oid)
                WHERE ev_class = relation.oid AND privilege_type = 'SELECT' AND refclassid = 'pg_class'::regclass
                    AND NOT has_table_privilege(grantee, refobjid, 'SELECT')),
            'policy_conditions', CASE WHEN relrowsecurity THEN (
                SELECT json_object_agg(polname, coalesce(pgrekey.find_recorded_sql(oid, 'polqual'), pg_get_expr(polqual, polrelid)) ORDER BY polname)
                FROM pg_policy WHERE polrelid = relation.oid AND polqual IS NOT NULL) END,
            'policy_sql', (
                SELECT string_agg(concat_ws(' ', coalesce(pgrekey.find_recorded_sql(oid, 'polqual'), pg_get_expr(polqual, polrelid)),
                    coalesce(pgrekey.find_recorded_sql(oid, 'polwithcheck'), pg_get_expr(polwithcheck, polrelid))), ' ' ORDER BY polname)
                FROM pg_policy WHERE polrelid = relation.oid AND relrowsecurity)
        ) ORDER BY nspname, relname)
        FROM changed_relation AS relation WHERE relkind IN ('r', 'p', 'v', 'm', 'f')),
    'functions', (
        SELECT json_agg(json_build_object(
            'schema', nspname,
            'name', proname,
            'language', CASE prokind WHEN 'a' THEN 'sql' ELSE lanname END,
            'extension', (
                SELECT extname FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
                WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e'),
            'body', concat_ws(E'\n', default_sql, prosrc, CASE WHEN prosqlbody IS NOT NULL
                THEN coalesce(pgrekey.find_recorded_sql(pg_proc.oid, 'prosqlbody'), pg_get_function_sqlbody(pg_proc.oid)) END, (
                SELECT array_to_string(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn], '() ') || '()'
                FROM pg_aggregate WHERE aggfnoid = pg_proc.oid)),
            'argument_count', pronargs,
            'arguments', (
                SELECT json_agg(json_build_object('name', name, 'type_name', format_type(type_oid, NULL), 'mode', mode) ORDER BY ordinality)
                FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes) WITH ORDINALITY AS argument (type_oid, name, mode)),
            'result_type_name', format_type(prorettype, NULL),
            'default_sql', default_sql,
            'is_aggregate', prokind IN ('a', 'w'),
            'returns_set', proretset,
            'is_definer', prosecdef,
            'is_volatile', provolatile = 'v',
            'is_trigger', prorettype IN ('trigger'::regtype, 'event_trigger'::regtype),
            'is_immutable', provolatile = 'i',
            'takes_time', EXISTS (SELECT FROM pg_type WHERE oid = ANY (proargtypes) AND typcategory = 'D'),
            'resolves_names_late', prosqlbody IS NULL AND coalesce(default_sql, '') !~ '(now|_timestamp|pg_notify)\(',
            'has_own_search_path', EXISTS (
                SELECT FROM unnest(proconfig) AS setting WHERE setting ~ '^search_path=(?!pgrekey_override, pg_catalog\M)'),
            'takes_row', EXISTS (SELECT FROM pg_type WHERE oid = proargtypes[0] AND typcategory IN ('C', 'P')) OR EXISTS (
                SELECT FROM pg_cast JOIN pg_type ON pg_type.oid = castsource WHERE casttarget = proargtypes[0] AND typcategory = 'C'),
            'scalar_arguments', ARRAY(
                SELECT unnest(array_remove(ARRAY[name, '$' || number], NULL))
                FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames) WITH ORDINALITY AS argument (type_oid, name, number)
                WHERE (SELECT typcategory <> 'C' FROM pg_type WHERE oid = type_oid)),
            'result_columns', ARRAY(SELECT name FROM unnest(proargnames, proargmodes) AS argument (name, mode) WHERE mode IN ('o', 'b', 't'))
                || ARRAY(SELECT attname::text FROM pg_attribute
                    WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = prorettype) AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
        ) ORDER BY pg_proc.oid::regprocedure::text COLLATE "C")
        FROM pg_proc
        JOIN application_schema ON application_schema.oid = pronamespace
        JOIN pg_language ON pg_language.oid = prolang,
        LATERAL (SELECT CASE WHEN proargdefaults IS NOT NULL
            THEN coalesce(pgrekey.find_recorded_sql(pg_proc.oid, 'proargdefaults'), pg_get_expr(proargdefaults, 0)) END) AS arguments (default_sql)),
    'composite_fields', (
        SELECT json_object_agg(format_type(reltype, NULL),
            ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = pg_class.oid AND NOT attisdropped ORDER BY attnum))
        FROM pg_class JOIN application_schema ON application_schema.oid = relnamespace WHERE relkind = 'c'),
    'time_domains', (SELECT json_agg(typname ORDER BY typname) FROM pg_type WHERE oid >= 16384 AND typcategory = 'D'),
    'time_types', (
        WITH RECURSIVE component (root_oid, type_oid) AS (
            SELECT oid, oid FROM pg_type WHERE oid >= 16384 AND (typtype IN ('d', 'r', 'm') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c'))
                AND typnamespace IN (SELECT oid FROM application_schema)
            UNION
            SELECT root_oid, part.* FROM component, LATERAL (
                SELECT unnest(ARRAY[typbasetype, typelem]) FROM pg_type WHERE oid = type_oid
                UNION ALL SELECT atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid WHERE pg_type.oid = type_oid AND attnum > 0
                UNION ALL SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid)) AS part)
        SELECT json_agg(json_build_object('name', typname, 'fields', (
            SELECT json_agg(json_build_object('name', attname, 'type_name', format_type(atttypid, NULL)) ORDER BY attnum)
            FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped)) ORDER BY format_type(oid, NULL) COLLATE "C")
        FROM pg_type WHERE oid = ANY (ARRAY(
            SELECT root_oid FROM component WHERE type_oid = ANY ('{timestamptz,timestamp,timetz,time,date}'::regtype[]::oid[])))),
    'domain_time_defaults', (
        WITH domain AS (
            SELECT oid, typname AS name, pg_get_expr(typdefaultbin, 0) AS sql FROM pg_type
            WHERE oid >= 16384 AND typdefaultbin::text ~ ':funcid (1299|2647|2648|2943|3348|5059|5060|[0-9]{5,}) |SQLVALUEFUNCTION :op [0-8] ')
        SELECT json_object_agg(typname, defaults) FROM (
            SELECT typname, json_object_agg(nspname, coalesce(sql, '')) AS defaults
            FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace LEFT JOIN domain ON domain.oid = pg_type.oid
            WHERE typname IN (SELECT name FROM domain) GROUP BY typname) AS named),
    'type_code', (
        SELECT json_agg(json_build_object('kind', kind, 'name', name, 'cast_context', cast_context, 'type_sources', (
            WITH RECURSIVE source (class_oid, object_oid) AS (
                SELECT tableoid, oid FROM pg_type WHERE type_oid >= 16384 AND type_oid IN (oid, typarray)
                UNION
                SELECT dependent.* FROM source, LATERAL (
                    SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class_oid, object_oid)
                        AND (class_oid = 'pg_type'::regclass OR classid = 'pg_type'::regclass)
                    -- A composite type does not depend on its relation, as the row type of a table does.
                    UNION ALL SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE (tableoid, oid, relkind) = (class_oid, object_oid, 'c')
                ) AS dependent)
            SELECT array_agg(DISTINCT source_name ORDER BY source_name) FROM source, LATERAL (
                SELECT typname FROM pg_type WHERE (tableoid, oid) = (class_oid, object_oid)
                UNION ALL SELECT proname FROM pg_proc WHERE (tableoid, oid) = (class_oid, object_oid)) AS named (source_name))
        ) ORDER BY kind, name, cast_context, type_oid::regtype::text COLLATE "C")
        FROM (
            -- An untyped constant can be the operand, unless a built-in operator has the same name.
            SELECT 'operator', oprname, tableoid, oid, '', CASE WHEN oprname IN (SELECT oprname FROM pg_operator WHERE oid < 16384)
                THEN CASE WHEN oprleft >= 16384 THEN oprleft ELSE oprright END END
            FROM pg_operator
            UNION ALL
            SELECT 'cast function', proname, pg_cast.tableoid, pg_cast.oid, castcontext::text,
                CASE WHEN castsource >= 16384 THEN castsource ELSE casttarget END
            FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc
            UNION ALL
            SELECT 'default of domain', typname, tableoid, oid, '', oid FROM pg_type WHERE typdefaultbin::text ~ 'funcid [0-9]{5,} '
            UNION ALL
            -- An untyped constant or parameter can become an array or another type that contains the domain.
            SELECT 'constraint', conname, tableoid, oid, CASE WHEN EXISTS (
                SELECT FROM pg_type AS domain JOIN pg_depend ON refclassid = domain.tableoid AND refobjid IN (domain.oid, typarray) AND deptype = 'n'
                WHERE domain.oid = contypid AND (classid = domain.tableoid OR refobjid = typarray
                    OR (SELECT relkind = 'c' FROM pg_class WHERE (tableoid, oid) = (classid, objid)))) THEN 'i' ELSE '' END, contypid
            FROM pg_constraint WHERE contypid <> 0 AND conbin::text ~ 'funcid [0-9]{5,} '
        ) AS object (kind, name, code_class_oid, code_oid, cast_context, type_oid)
        WHERE code_oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (code_class_oid, code_oid, 'e'))),
    'foreign_key_actions', (
        SELECT json_agg(json_build_object('referenced_table', parent.formatted_name, 'cause', cause, 'table', child.formatted_name,
            'event', CASE action WHEN 'c' THEN cause ELSE 'UPDATE' END) ORDER BY child.formatted_name, conname, cause)
        FROM pg_constraint
        JOIN application_relation AS parent ON parent.oid = confrelid
        JOIN application_relation AS child ON child.oid = conrelid,
        LATERAL (VALUES ('UPDATE', confupdtype), ('DELETE', confdeltype)) AS actions (cause, action)
        WHERE action IN ('c', 'n', 'd')),
    'deferrable_foreign_keys', (
        SELECT json_object_agg(formatted_name, names) FROM (
            SELECT formatted_name, array_agg(conname ORDER BY conname) AS names
            FROM pg_constraint JOIN application_relation AS child ON child.oid = conrelid
            WHERE contype = 'f' AND condeferrable GROUP BY formatted_name) AS by_table),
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
    'implicit_code', implicit_code,
    'owner_limits', owner_limits)
FROM (
        WITH expression (kind, name, relation_oid, tree, object_oid, part_name) AS (
            SELECT 'default of column', attname, adrelid, adbin, oid, 'adbin' FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
            UNION ALL SELECT 'constraint', conname, conrelid, conbin, oid, 'conbin' FROM pg_constraint WHERE conislocal
            UNION ALL SELECT 'default of domain', typname, 0, typdefaultbin, oid, 'typdefaultbin' FROM pg_type
            UNION ALL SELECT 'index', relname, indrelid, tree, oid, part_name FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid,
                LATERAL (VALUES (indexprs, 'indexprs'), (indpred, 'indpred')) AS part (tree, part_name)
            UNION ALL SELECT 'partition key', relname, partrelid, partexprs, NULL, NULL FROM pg_partitioned_table JOIN pg_class ON pg_class.oid = partrelid
            UNION ALL SELECT 'statistics object', stxname, stxrelid, stxexprs, NULL, NULL FROM pg_statistic_ext
            UNION ALL SELECT 'policy', polname, polrelid, tree, oid, part_name FROM pg_policy,
                LATERAL (VALUES (polqual, 'polqual'), (polwithcheck, 'polwithcheck')) AS part (tree, part_name)
        ), inspected_builtin AS MATERIALIZED (
            SELECT oid::text FROM pg_proc WHERE oid < 16384
                AND proname ~ '_to_xml|^pg_(try_)?advisory_lock|^current_s|^txid_current|^jsonb?_populate_record$|^pg_current_xact_id|^(ts_stat|ts_rewrite|currval|lastval|setval|setseed|set_config)$'
        ), code (kind, name, relation_oid, sql) AS (
            -- Deparsing with a relation locks it, so it is limited to the expressions that can reach other code.
            SELECT kind, name, relation_oid, sql FROM expression, LATERAL (SELECT coalesce(pgrekey.find_recorded_sql(object_oid, part_name),
                pg_get_expr(tree, CASE WHEN tree::text ~ '[{](VAR|SUBLINK) ' THEN relation_oid ELSE 0 END))) AS deparsed (sql)
            WHERE tree::text ~ '[{](SUBLINK|SQLVALUEFUNCTION :op 14) ' -- Operation 14 is CURRENT_SCHEMA.
                -- A conversion to a built-in type with a time of day, other than a default of 'now'. The OIDs include arrays and ranges.
                OR CASE WHEN tree::text ~ '[{]JSONEXPR |:resulttype (1083|111[45]|118[345]|1266|1270|39(08|09|10|11)|453[34]) :resultcollid 0 :coerceformat '
                    THEN sql !~ '[(]''now''::text[)]::' END
                OR EXISTS (SELECT FROM regexp_matches(tree::text, ':funcid (\d+)', 'g') AS call WHERE call[1]::oid >= 16384 OR call[1] IN (TABLE inspected_builtin))
            UNION ALL
            -- time_check_sql omits a domain that is a part of another type.
            SELECT 'constraint', conname, 0, coalesce(pgrekey.find_recorded_sql(pg_constraint.oid, 'conbin'), pg_get_expr(conbin, 0))
            FROM pg_constraint JOIN pg_type ON pg_type.oid = contypid
            WHERE contypid >= 16384 AND conbin::text ~ ':funcid (1299|2647|2648) |SQLVALUEFUNCTION :op [0-8] ' AND EXISTS (
                SELECT FROM pg_depend LEFT JOIN pg_class ON (classid, objid) = (pg_class.tableoid, pg_class.oid)
                WHERE refclassid = pg_type.tableoid AND refobjid IN (contypid, typarray) AND deptype = 'n'
                    AND (classid = pg_type.tableoid OR relkind = 'c' OR refobjid = typarray))
            UNION ALL
            SELECT 'trigger', tgname, tgrelid,
                replace(substring(coalesce(pgrekey.find_recorded_sql(oid, 'tgqual'), pg_get_triggerdef(oid)) FROM ' FOR EACH .*'), ' EXECUTE FUNCTION ', ' ')
            FROM pg_trigger WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgname !~ '^[!~]?pgrekey_'
                -- An enabled trigger of a partitioned table stands for those of its partitions.
                AND (tgparentid = 0 OR (SELECT parent.tgenabled = 'D' FROM pg_trigger AS parent WHERE parent.oid = pg_trigger.tgparentid))
            UNION ALL
            SELECT 'rule', rulename, ev_class,
                substring(coalesce(pgrekey.find_recorded_sql(oid, 'ev_action'), pg_get_ruledef(oid)) FROM '\sON (?:INSERT|UPDATE|DELETE) (TO .*)')
            FROM pg_rewrite WHERE ev_type <> '1' AND ev_enabled <> 'D' AND ev_class >= 16384
            UNION ALL
            SELECT kind, name, 0, function_oid::regproc::text || '()'
            FROM (SELECT 'operator', oprname, tableoid, oid, oprcode::oid FROM pg_operator
                  UNION ALL SELECT 'cast function', proname, pg_cast.tableoid, pg_cast.oid, castfunc FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc
            ) AS object (kind, name, class_oid, object_oid, function_oid)
            WHERE object_oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e'))
        ), stored_row_code (kind, name, relation_oid, owner_oid) AS (
            SELECT kind, name, relation_oid, coalesce((SELECT relowner FROM pg_class WHERE oid = relation_oid), (
                SELECT typowner FROM pg_constraint JOIN pg_type ON pg_type.oid = contypid WHERE conname = name ORDER BY pg_type.oid DESC LIMIT 1))
            FROM code WHERE kind IN ('constraint', 'index', 'partition key', 'statistics object') OR kind = 'default of column'
                AND EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (relation_oid, name) AND attgenerated <> '')
            -- Any such expression can use these.
            UNION ALL SELECT kind, name, relation_oid, oprowner FROM code JOIN pg_operator ON oprname = name AND oid >= 16384 WHERE kind = 'operator'
            UNION ALL SELECT kind, name, relation_oid, proowner FROM code JOIN pg_proc ON proname = name WHERE kind = 'cast function'
        ), forbidden AS MATERIALIZED (
            SELECT pg_roles.oid AS owner_oid, rolname, ARRAY(
                SELECT CASE relkind WHEN 'S' THEN relname::text ELSE formatted_name END
                FROM application_relation WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND NOT pg_has_role(pg_roles.oid, relowner, 'USAGE')
                    AND (relkind = 'S' OR NOT has_any_column_privilege(pg_roles.oid, oid, 'SELECT')
                         OR relrowsecurity AND NOT rolbypassrls AND (
                            SELECT bool_or(polpermissive AND is_true) AND bool_and(polpermissive OR is_true)
                            FROM pg_policy, LATERAL (SELECT CASE WHEN starts_with(polqual::text, '{CONST ')
                                THEN pg_get_expr(polqual, 0) = 'true' ELSE false END) AS qualifier (is_true)
                            WHERE polrelid = application_relation.oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL AND EXISTS (
                                SELECT FROM unnest(polroles) AS role_oid WHERE role_oid = 0 OR pg_has_role(pg_roles.oid, role_oid, 'USAGE'))
                         ) IS NOT TRUE
                         OR NOT has_schema_privilege(pg_roles.oid, relnamespace, 'USAGE'))
                UNION
                SELECT proname::text FROM pg_proc WHERE prosecdef AND pronamespace IN (SELECT oid FROM application_schema)
                    AND NOT (has_function_privilege(pg_roles.oid, oid, 'EXECUTE') AND has_schema_privilege(pg_roles.oid, pronamespace, 'USAGE'))
                ORDER BY 1) AS names, ARRAY(
                SELECT formatted_name FROM application_relation WHERE relkind IN ('r', 'p', 'v', 'f') AND NOT (
                    has_table_privilege(pg_roles.oid, oid, 'INSERT') AND has_table_privilege(pg_roles.oid, oid, 'UPDATE')
                    AND has_table_privilege(pg_roles.oid, oid, 'DELETE')
                    AND (NOT relrowsecurity OR rolbypassrls OR pg_has_role(pg_roles.oid, relowner, 'USAGE'))) ORDER BY 1) AS unwritable_names,
                EXISTS (SELECT FROM application_relation WHERE NOT pg_has_role(pg_roles.oid, relowner, 'USAGE')) AS has_other_owners
            FROM pg_roles WHERE oid IN (SELECT owner_oid FROM stored_row_code))
        SELECT json_agg(json_build_object('kind', kind, 'name', name, 'table', formatted_name, 'sql', sql, 'limited_owner', (
                    SELECT rolname
                    FROM stored_row_code AS stored JOIN forbidden USING (owner_oid)
                    WHERE (stored.kind, stored.name, stored.relation_oid) = (code.kind, code.name, code.relation_oid) AND has_other_owners LIMIT 1),
                'is_deferrable',
                kind = 'trigger' AND EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (relation_oid, name) AND tgdeferrable),
                'is_initially_deferred', kind = 'trigger' AND EXISTS (
                    SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (relation_oid, name) AND tginitdeferred),
                'has_immediate_namesake', kind = 'trigger' AND EXISTS (
                    SELECT FROM pg_constraint WHERE (conname, connamespace) = (name, relnamespace) AND condeferrable AND NOT condeferred),
                'is_before_row', kind = 'trigger' AND EXISTS (
                    SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (relation_oid, name) AND tgtype & 3 = 3),
                'column_list', (
                    SELECT array_agg(attname ORDER BY attname) FROM pg_trigger JOIN pg_attribute ON attrelid = tgrelid AND attnum = ANY (tgattr)
                    WHERE kind = 'trigger' AND (tgrelid, tgname) = (relation_oid, name)),
                'events', ARRAY(
                    SELECT write_name FROM (VALUES ('INSERT', 4, '3'), ('UPDATE', 16, '2'), ('DELETE', 8, '4')) AS write (write_name, bit, rule_type)
                    WHERE CASE kind
                        WHEN 'trigger' THEN (SELECT tgtype & write.bit <> 0 FROM pg_trigger WHERE (tgrelid, tgname) = (relation_oid, name))
                        WHEN 'rule' THEN (SELECT ev_type::text = rule_type FROM pg_rewrite WHERE (ev_class, rulename) = (relation_oid, name))
                        ELSE kind = 'policy' OR write_name <> 'DELETE' END),
                'transition_tables', transition_tables
            ) ORDER BY formatted_name, kind, name, sql COLLATE "C") AS implicit_code,
            (SELECT json_object_agg(rolname, json_build_object('forbidden_names', names, 'unwritable_names', unwritable_names))
             FROM forbidden WHERE has_other_owners) AS owner_limits
        FROM code LEFT JOIN application_relation ON application_relation.oid = relation_oid
        LEFT JOIN LATERAL (
            SELECT array_remove(ARRAY[tgoldtable, tgnewtable], NULL) AS transition_tables
            FROM pg_trigger WHERE kind = 'trigger' AND (tgrelid, tgname) = (relation_oid, name) AND coalesce(tgoldtable, tgnewtable) IS NOT NULL
        ) AS transition ON true
        WHERE relation_oid = 0 OR formatted_name IS NOT NULL) AS implicit_definitions
