-- Returns the JSON form of storedSettings.
WITH library AS (
    -- Validating a function loads its library, which defines the extension's settings.
    SELECT count(fmgr_c_validator(function_oid)::text) AS library_count
    FROM (SELECT min(pg_proc.oid) FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
          WHERE lanname = 'c' AND (pg_proc.oid >= 16384 OR proname = 'plpgsql_call_handler')
              AND has_function_privilege(pg_proc.oid, 'EXECUTE')
          GROUP BY probin) AS first_function (function_oid)
), defined AS MATERIALIZED (
    -- The reference to library_count orders the two steps.
    SELECT setting.* FROM library, LATERAL (
        SELECT lower(name) AS name, boot_val, context = 'user' OR context = 'superuser'
            AND split_part(name, '.', 1) IN (SELECT extname FROM pg_extension WHERE extname <> 'pg_stat_statements') AS is_of_session
        FROM pg_settings WHERE library_count >= 0 OFFSET 0) AS setting
), code (sql) AS (
    SELECT concat(prosrc, pg_get_function_sqlbody(oid), pg_get_expr(proargdefaults, 0)) FROM pg_proc
    WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM application_schema)
        -- These are the OIDs of current_setting. Deparsing locks tables, so it is limited to its callers.
        AND (prosrc ~* 'current_setting|\mshow\M' OR concat(prosqlbody, proargdefaults) ~ ':funcid (2077|3294) ')
    UNION ALL
    SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND concat(ev_qual, ev_action) ~ ':funcid (2077|3294) '
    UNION ALL
    SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgqual::text ~ ':funcid (2077|3294) '
    UNION ALL
    SELECT pg_get_expr(tree, relation_oid)
    FROM (SELECT adbin, adrelid FROM pg_attrdef UNION ALL SELECT conbin, conrelid FROM pg_constraint UNION ALL SELECT typdefaultbin, 0
        FROM pg_type
          UNION ALL SELECT polqual, polrelid FROM pg_policy UNION ALL SELECT polwithcheck, polrelid FROM pg_policy) AS expression (tree,
              relation_oid)
    WHERE tree::text ~ ':funcid (2077|3294) '
)
SELECT json_build_object(
    'stored', (
        SELECT json_agg(json_build_object('role', rolname, 'is_in_database', setdatabase <> 0,
            'name', lower(split_part(entry, '=', 1)), 'value', substr(entry, strpos(entry, '=') + 1)) ORDER BY setdatabase, rolname, entry)
        FROM pg_db_role_setting LEFT JOIN pg_roles ON pg_roles.oid = setrole, unnest(setconfig) AS entry
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
    'custom_names', ARRAY(
        SELECT name FROM defined WHERE name ~ '\.'
        UNION SELECT lower(match[1]) FROM code, regexp_matches(sql, '(?:current_setting"?\s*\(\s*''+|\mshow\s+"?)([\w$]+(?:\.[\w$]+)+)',
            'gi') AS match),
    'server_names', ARRAY(SELECT name FROM defined WHERE name ~ '\.' AND NOT is_of_session),
    'boot_values', (SELECT json_object_agg(name, boot_val) FROM defined WHERE name !~ '\.' AND is_of_session),
    'can_read_files', has_function_privilege('pg_show_all_file_settings()', 'EXECUTE'))
