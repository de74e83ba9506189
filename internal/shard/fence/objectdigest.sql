-- The shard's side of objectdigest.go.

-- Precedes the part of a digest that only shards with this major version share.
CREATE OR REPLACE FUNCTION pgrekey.format_version_tag() RETURNS text LANGUAGE sql STABLE
RETURN pg_catalog.format(' %s:', pg_catalog.current_setting('server_version_num')::integer / 10000);

-- Returns an element of the last suffix of a digest. Its caller has search_path = pg_catalog, and the planner inlines it.
CREATE OR REPLACE FUNCTION pgrekey.hash_column(column_name name, type_oid oid) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE AS $$
    SELECT left(encode(sha256(convert_to(column_name, 'UTF8')), 'hex'), 8)
        || left(encode(sha256(convert_to(replace(format_type(type_oid, NULL), '"', ''), 'UTF8')), 'hex'), 8)
$$;

-- Reports whether a column has another type than expected. Both arrays have results of hash_column, and can lack columns of the other.
CREATE OR REPLACE FUNCTION pgrekey.has_retyped_column(present text[], expected text[]) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF present <@ expected THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM (SELECT unnest(present) EXCEPT SELECT unnest(expected)) AS other (hash) WHERE left(hash, 8) IN (SELECT left(unnest(expected), 8)));
END $$;

-- Returns each unqualified name of object_names that exists, or every name if that is null, with the text of all that the name makes a write run.
-- With is_read, it covers only what a read runs: views, policies and functions.
-- The text has no OID and prefers the recorded SQL, so it is equal on shards with equal schemas. A partition belongs to its root, and adds only what it does not inherit.
-- Planning the query costs several times more than running it, and each new backend pays that while it holds row locks.
-- So the query has one generic plan, whose index scans suit a schema of any size.
CREATE OR REPLACE FUNCTION pgrekey.describe_objects(object_names name[], is_read boolean)
RETURNS TABLE (object_name name, digest text, reached_sql text, relation_oids oid[], function_oids oid[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET enable_bitmapscan = off
SET quote_all_identifiers = off SET standard_conforming_strings = on SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
BEGIN
    IF object_names IS NULL THEN
        object_names := ARRAY(SELECT relname FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'S') AND NOT relispartition
            UNION SELECT proname FROM pg_proc WHERE prolang NOT IN (12, 13));
    END IF;
    RETURN QUERY
    WITH RECURSIVE member (root_name, relation_oid) AS (
        SELECT relname, oid FROM pg_class
        WHERE relname = ANY (object_names) AND relkind IN ('r', 'p', 'v', 'S') AND NOT relispartition
            AND relnamespace::regnamespace::text !~ '^(pg_|(pgrekey|pgrekey_override|information_schema)$)'
        UNION
        SELECT root_name, unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = relation_oid)) FROM member
    ), part (root_name, relation_oid, function_oid, sql) AS (
        SELECT root_name, relation_oid, NULL::oid, unnest(ARRAY(
            SELECT ''
            UNION ALL
            SELECT CASE WHEN tgisinternal THEN concat_ws(' ', tgfoid, coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid::regclass))
                -- A router takes the word EXECUTE for dynamic SQL, which reaches every object.
                ELSE concat_ws(' ', tgtype, tgdeferrable, tginitdeferred,
                    replace(regexp_replace(coalesce(pgrekey.find_recorded_sql(oid, 'tgqual'), pg_get_triggerdef(oid)),
                        '^.*? (BEFORE|AFTER|INSTEAD) ', ''), ' EXECUTE FUNCTION ', ' ')) END
            FROM pg_trigger WHERE NOT is_read AND tgrelid = relation_oid AND tgparentid = 0 AND tgenabled <> 'D' AND tgname !~ '^[!~]?pgrekey_'
                -- These functions implement CASCADE, SET NULL and SET DEFAULT.
                AND (NOT tgisinternal OR tgfoid IN (1646, 1647, 1650, 1651, 1652, 1653))
            UNION ALL
            SELECT concat('unique ', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) ORDER BY 1),
                CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL OR indisexclusion THEN indexrelid::regclass END)
            FROM pg_index WHERE NOT is_read AND indrelid = relation_oid AND (indisunique OR indisexclusion) AND indisvalid
                AND coalesce(pg_partition_root(indexrelid), indexrelid) = indexrelid AND indexrelid::regclass::text !~ '\.pgrekey_'
            UNION ALL
            -- Deparsing without a relation takes no lock.
            SELECT (SELECT concat(quote_ident(attname || ' default'), ' ', coalesce(pgrekey.find_recorded_sql(pg_attrdef.oid, 'adbin'), pg_get_expr(adbin, 0)))
                    FROM pg_attribute WHERE (attrelid, attnum) = (adrelid, adnum))
            FROM pg_attrdef WHERE NOT is_read AND adrelid = relation_oid AND adbin::text ~ ':funcformat 0 |SQLVALUEFUNCTION|:funcformat 3 ' AND adbin::text !~ '[{]VAR '
            UNION ALL
            SELECT (SELECT concat(quote_ident(attname || ' default'), ' ', coalesce(pgrekey.find_recorded_sql(oid, 'typdefaultbin'), pg_get_expr(typdefaultbin, 0)))
                    FROM pg_type WHERE oid = atttypid AND typdefaultbin IS NOT NULL)
            FROM pg_attribute WHERE NOT is_read AND attrelid = relation_oid AND atttypid >= 16384 AND NOT atthasdef
            UNION ALL
            -- The user's functions in checks and generated columns. Package exemption adds pgrekey.is_applier_session on some shards only.
            SELECT call[1]::regproc || '()' FROM regexp_matches(concat(
                ARRAY(SELECT conbin::text FROM pg_constraint WHERE conrelid = relation_oid AND conislocal),
                ARRAY(SELECT adbin::text FROM pg_attrdef WHERE adrelid = relation_oid)), 'funcid ([0-9]{5,})', 'g') AS call
            WHERE NOT is_read AND call[1]::regproc::text !~ '^pgrekey[.]'
            UNION ALL
            SELECT objid::regclass::text FROM pg_depend
            WHERE NOT is_read AND (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, relation_oid, 'pg_class'::regclass, 'i') AND refobjsubid > 0
            UNION ALL
            SELECT concat(CASE ev_type WHEN '1' THEN 'CREATE RULE "_RETURN" ' END,
                coalesce(pgrekey.find_recorded_sql(oid, 'ev_action'), CASE ev_type WHEN '1' THEN pg_get_viewdef(ev_class) ELSE pg_get_ruledef(oid) END))
            FROM pg_rewrite WHERE ev_class = relation_oid AND ev_enabled <> 'D' AND (NOT is_read OR ev_type = '1')
            UNION ALL
            SELECT concat_ws(' ', polcmd, coalesce(pgrekey.find_recorded_sql(oid, 'polqual'), pg_get_expr(polqual, polrelid)),
                coalesce(pgrekey.find_recorded_sql(oid, 'polwithcheck'), pg_get_expr(polwithcheck, polrelid)))
            FROM pg_policy WHERE polrelid = relation_oid AND (SELECT relrowsecurity FROM pg_class WHERE oid = polrelid)))
        FROM member
        UNION ALL
        SELECT proname, NULL, oid, concat_ws(E'\n', coalesce(pgrekey.find_recorded_sql(oid, 'proargdefaults'), pg_get_expr(proargdefaults, 0)), prosrc,
            coalesce(pgrekey.find_recorded_sql(oid, 'prosqlbody'), pg_get_function_sqlbody(oid)), provolatile, prosecdef, proconfig, oidvectortypes(proargtypes))
        FROM pg_proc WHERE proname = ANY (object_names) AND prolang NOT IN (12, 13) -- Internal and C.
            AND pronamespace::regnamespace::text !~ '^(pg_|(pgrekey|pgrekey_override|information_schema)$)'
    )
    -- Version 15 qualifies more columns of a view than later versions do, and those quote more keywords, such as json.
    -- So the digest omits the qualifiers, and a suffix with the major version covers them for the shards of that version.
    -- Two more suffixes have a digest of each unique index and of each column.
    SELECT root_name, CASE WHEN is_read THEN 'r' ELSE '' END || left(encode(sha256(convert_to(string_agg(DISTINCT regexp_replace(
            CASE WHEN sql ~ '^(CREATE RULE "_RETURN"|\n(BEGIN ATOMIC|RETURN))' THEN regexp_replace(sql, '("[^"]*"|\w+)\.', '', 'g') ELSE sql END,
            '"([a-z_]+)"', '\1', 'g') COLLATE "C", E'\n;') FILTER (WHERE NOT is_index), 'UTF8')), 'hex'), 16) COLLATE "default"
            || coalesce(pgrekey.format_version_tag() || left(encode(sha256(convert_to(string_agg(DISTINCT sql COLLATE "C", E'\n;')
                FILTER (WHERE sql ~ '^(CREATE RULE "_RETURN"|\n(BEGIN ATOMIC|RETURN))'), 'UTF8')), 'hex'), 16), '') COLLATE "default"
            || '|' || coalesce(string_agg(DISTINCT left(encode(sha256(convert_to(regexp_replace(sql, '"([a-z_]+)"', '\1', 'g'), 'UTF8')), 'hex'), 16) COLLATE "C", ',')
                FILTER (WHERE is_index), '') COLLATE "default"
            || '|' || array_to_string(ARRAY(SELECT DISTINCT pgrekey.hash_column(attname, atttypid) COLLATE "C" FROM pg_class, LATERAL (
                SELECT attname, atttypid FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped OFFSET 0) AS own
                WHERE relname = root_name AND relkind IN ('r', 'p', 'v') AND NOT relispartition
                    AND relnamespace::regnamespace::text !~ '^(pg_|(pgrekey|pgrekey_override|information_schema)$)' ORDER BY 1), ',') COLLATE "default",
        string_agg(DISTINCT sql, E'\n;') COLLATE "default",
        array_remove(array_agg(DISTINCT relation_oid), NULL), array_remove(array_agg(DISTINCT function_oid), NULL)
    FROM part, LATERAL (SELECT function_oid IS NULL AND starts_with(sql, 'unique {')) AS kind (is_index) GROUP BY root_name;
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.describe_objects FROM PUBLIC;

-- Raises unless each key of digests has that digest, which is empty for an absent object, and starts with r for a read.
-- The shard may lack a unique index, as during a concurrent build, because an index only makes a router refuse writes.
-- It may have other columns, but no other type of a column, because a prepared statement keeps the types that its parameters once got.
-- Returns the OIDs behind those names.
-- Above READ COMMITTED it only returns the OIDs, because the transaction's snapshot can be older than the definitions that it runs.
CREATE OR REPLACE FUNCTION pgrekey.compare_objects(digests jsonb, OUT relation_oids oid[], OUT function_oids oid[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    object record;
    object_names name[] := ARRAY(SELECT jsonb_object_keys(digests - '::'));
    object_name name;
    present_digests jsonb := '{}';
    expected_digest text;
    present_digest text;
    has_other_part boolean;
    sequence_oid regclass;
BEGIN
    relation_oids := '{}'; function_oids := '{}';
    FOR object IN SELECT * FROM pgrekey.describe_objects(object_names, digests @? '$.* ? (@ starts with "r")') ORDER BY 1 LOOP
        present_digests[object.object_name::text] := to_jsonb(object.digest);
        relation_oids := relation_oids || object.relation_oids; function_oids := function_oids || object.function_oids;
    END LOOP;
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RETURN;
    END IF;
    IF digests ? '::' AND NOT pgrekey.has_type_code(digests ->> '::') THEN
        PERFORM pgrekey.compare_type_code(digests ->> '::');
    END IF;
    FOREACH object_name IN ARRAY object_names LOOP
        expected_digest := digests ->> object_name; present_digest := coalesce(present_digests ->> object_name, '');
        has_other_part := NOT string_to_array(split_part(present_digest, '|', 2), ',') <@ string_to_array(split_part(expected_digest, '|', 2), ',')
            OR pgrekey.has_retyped_column(string_to_array(split_part(present_digest, '|', 3), ','), string_to_array(split_part(expected_digest, '|', 3), ','));
        expected_digest := split_part(expected_digest, '|', 1); present_digest := split_part(present_digest, '|', 1);
        IF strpos(expected_digest, pgrekey.format_version_tag()) = 0 THEN
            expected_digest := split_part(expected_digest, ' ', 1); present_digest := split_part(present_digest, ' ', 1);
        END IF;
        IF expected_digest <> present_digest OR has_other_part THEN
            RAISE EXCEPTION 'the router lacks the present definition of "%"', object_name USING ERRCODE = 'PR002', TABLE = 'object_digest';
        END IF;
    END LOOP;
    FOR sequence_oid IN SELECT seqrelid FROM pg_sequence WHERE seqrelid = ANY (relation_oids) LOOP
        IF NOT pgrekey.has_own_values(sequence_oid) THEN
            RAISE EXCEPTION 'sequence % was created or changed without a router, and could repeat the values of another shard; '
                'create it alike on every shard, or through a router', sequence_oid USING ERRCODE = 'PR002';
        END IF;
    END LOOP;
END $$;

-- Returns OID:xmin for each of function_oids in the calling statement's snapshot. Unlike a digest, it changes if DDL restores a function.
CREATE OR REPLACE FUNCTION pgrekey.read_function_versions(function_oids oid[]) RETURNS text[]
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT concat(function_oid, ':', (SELECT xmin FROM pg_proc WHERE oid = function_oid)) FROM unnest(function_oids) AS function_oid);
END $$;

-- Raises unless the calling statement's snapshot has the function versions that end token. Returns token, or NULL if it has nothing else.
CREATE OR REPLACE FUNCTION pgrekey.check_function_versions(token text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    versions CONSTANT text[] := split_part(token, ' ', 3);
BEGIN
    IF versions <> '{}' AND current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable') THEN
        IF versions <> pgrekey.read_function_versions(ARRAY(SELECT split_part(version, ':', 1)::oid FROM unnest(versions) AS version)) THEN
            RAISE 'DDL has replaced a function while the statement could run it' USING ERRCODE = 'PR002';
        END IF;
    END IF;
    RETURN CASE WHEN NOT starts_with(token, ' ') THEN token END;
END $$;

-- IMMUTABLE, so that it runs only when the statement of prepare_object_check is planned. An error leaves no plan.
-- The volatile function that it calls takes a new snapshot. The result is that of assert_objects.
CREATE OR REPLACE FUNCTION pgrekey.check_objects_once(digests jsonb, watched_hash bigint, function_versions text[]) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    watched record := pgrekey.compare_objects(digests);
BEGIN
    IF pgrekey.read_function_versions(watched.function_oids) <> function_versions THEN
        RAISE EXCEPTION 'DDL has replaced a function that the statement uses' USING ERRCODE = 'PR002', TABLE = 'function_version';
    ELSIF hashtextextended(watched::text, 0) <> watched_hash THEN
        RAISE EXCEPTION 'DDL has created or dropped an object that the statement uses' USING ERRCODE = 'PR002';
    END IF;
    RETURN CASE WHEN current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
        THEN concat_ws(' ', watched_hash, gen_random_uuid(), function_versions) END;
END $$;

-- Prepares a statement whose plan is a constant, and which DDL on any object of digests invalidates. Its unreferenced WITH query
-- is never planned, so it needs no lock and no privilege. A function that no call can name unambiguously is compared in each execution.
-- It replaces the backend's oldest check if that has max_check_count.
-- It must never execute a prepared statement, because the caller can have replaced that. Returns the versions of the functions.
CREATE OR REPLACE FUNCTION pgrekey.prepare_object_check(statement_name text, digests jsonb) RETURNS text[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    watched record := pgrekey.compare_objects(digests);
    function_versions CONSTANT text[] := pgrekey.read_function_versions(watched.function_oids);
    -- Otherwise each execution must look for the DDL that invalidates no plan.
    has_event_trigger CONSTANT boolean := pgrekey.has_type_code(digests ->> '::') IS TRUE;
    function_names name[];
    domain_oids oid[];
    routine record;
    calls text := 'true';
    conditions text := 'true';
    -- As many as the statements that a router keeps on a connection.
    max_check_count CONSTANT integer := 256;
    check_names text[];
BEGIN
    IF NOT has_event_trigger THEN
        -- A trigger refers to its function by the OID.
        function_names := ARRAY(SELECT key::name FROM jsonb_each_text(digests) WHERE value = ''
            UNION SELECT proname FROM pg_proc WHERE oid = ANY (watched.function_oids) AND prorettype <> 'trigger'::regtype);
        domain_oids := ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY (watched.relation_oids) AND atttypid >= 16384
            AND (SELECT typtype = 'd' FROM pg_type WHERE oid = atttypid));
        conditions := format('pgrekey.read_catalog_stamp(%L, %L) = %L', function_names, domain_oids, pgrekey.read_catalog_stamp(function_names, domain_oids));
    END IF;
    FOR routine IN SELECT * FROM pg_proc WHERE oid = ANY (watched.function_oids) LOOP
        IF routine.prokind = 'f' AND routine.provariadic = 0 AND has_schema_privilege(routine.pronamespace, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (routine.proargtypes) AND typtype = 'p')
            AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = routine.proname AND oid <> routine.oid AND pronargdefaults > 0)
        THEN
            calls := format('%s, %s.%I(%s) IS NULL', calls, routine.pronamespace::regnamespace, routine.proname,
                (SELECT string_agg('NULL::' || type_oid::regtype, ', ') FROM unnest(routine.proargtypes) AS type_oid));
        ELSIF NOT has_event_trigger THEN
            conditions := format('%s AND pg_get_functiondef(%s) = %L AND pgrekey.read_function_versions(ARRAY[%2$s::oid]) = %4$L',
                conditions, routine.oid, pg_get_functiondef(routine.oid), pgrekey.read_function_versions(ARRAY[routine.oid]));
        END IF;
    END LOOP;
    check_names := ARRAY(SELECT name FROM pg_prepared_statement()
        WHERE name = statement_name OR starts_with(name, 'pgrekey_objects_') ORDER BY name = statement_name DESC, prepare_time);
    IF check_names[1] = statement_name OR cardinality(check_names) >= max_check_count THEN
        EXECUTE format('DEALLOCATE %I', check_names[1]);
    END IF;
    EXECUTE format('PREPARE %I AS WITH dependency AS (SELECT ARRAY[''%s''::oid], ARRAY[%s])
        SELECT CASE WHEN %s THEN pgrekey.check_objects_once(%L, %L, %L) ELSE '''' END', statement_name,
        array_to_string(watched.relation_oids || 'pgrekey.schema_state'::regclass::oid, '''::oid, '''), calls, conditions,
        digests, hashtextextended(watched::text, 0), function_versions);
    RETURN function_versions;
END $$;

-- See FormatObjectAssertion in objectdigest.go. The statement is absent at first, and invalid if it names a dropped function or a forbidden schema.
-- A changed function version makes it prepare the statement again, and then it returns at least the argument of check_function_versions.
-- With is_repeated, it raises instead.
CREATE OR REPLACE FUNCTION pgrekey.assert_objects(statement_name text, digests jsonb, is_repeated boolean DEFAULT false) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    token text;
    version_token text;
    error_table text;
BEGIN
    FOR attempt_number IN 1..4 LOOP
        BEGIN
            EXECUTE 'EXECUTE ' || statement_name INTO token;
            IF token IS DISTINCT FROM '' THEN
                RETURN coalesce(token, version_token);
            END IF;
        EXCEPTION WHEN invalid_sql_statement_name OR invalid_schema_name OR syntax_error_or_access_rule_violation OR SQLSTATE 'PR002' THEN
            GET STACKED DIAGNOSTICS error_table = TABLE_NAME;
        END;
        EXIT WHEN is_repeated AND (token = '' OR error_table = 'function_version');
        version_token := '  ' || pgrekey.prepare_object_check(statement_name, digests)::text;
    END LOOP;
    RAISE EXCEPTION 'DDL keeps changing the objects that the statement uses' USING ERRCODE = 'PR002';
END $$;

-- Repeats an assertion that has returned token, which is empty for NULL. A new token means that the check was planned again.
CREATE OR REPLACE FUNCTION pgrekey.assert_same_objects(statement_name text, digests jsonb, token text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF coalesce(pgrekey.check_function_versions(pgrekey.assert_objects(statement_name, digests, true)), '') <> token THEN
        RAISE SQLSTATE 'PR002';
    END IF;
EXCEPTION WHEN SQLSTATE 'PR002' THEN
    RAISE serialization_failure USING MESSAGE = 'DDL has changed an object that a deferred trigger of the transaction can use';
END $$;

-- The conditions of fencesql/plancheck.go. They are IMMUTABLE, so that they run only when their statement is planned, under its table locks.

-- It has the caller's role and search_path. It reads only the catalog caches, which no snapshot limits and the parser has just filled.
CREATE OR REPLACE FUNCTION pgrekey.check_plain_table(table_name text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
DECLARE
    table_oid CONSTANT pg_catalog.oid := pg_catalog.to_regclass(table_name);
BEGIN
    -- Only views, foreign tables and partitioned tables have no file. 1259 is pg_class.
    IF pg_catalog.row_security_active(table_oid) OR pg_catalog.pg_relation_filenode(table_oid) IS NULL
        AND pg_catalog.texteq((pg_catalog.pg_identify_object(1259, table_oid, 0)).type, 'view')
    THEN
        RAISE EXCEPTION 'the router lacks the present definition of %', table_name USING ERRCODE = 'PR002', TABLE = 'object_digest';
    END IF;
    RETURN true;
END $$;

-- Volatile, so that its snapshot follows the statement's table locks.
CREATE OR REPLACE FUNCTION pgrekey.compare_column_types(table_oid regclass, hashes text[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND CASE
        WHEN strpos(hashes::text, left(encode(sha256(convert_to(attname, 'UTF8')), 'hex'), 8)) > 0
        THEN pgrekey.has_retyped_column(ARRAY[pgrekey.hash_column(attname, atttypid)], hashes) END)
    THEN
        RAISE EXCEPTION 'the router lacks the present column types of %', table_oid USING ERRCODE = 'PR002', TABLE = 'object_digest';
    END IF;
    RETURN true;
END $$;

-- It has the caller's search_path. hashes has results of hash_column.
CREATE OR REPLACE FUNCTION pgrekey.check_column_types(table_name text, hashes text[]) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    RETURN pgrekey.compare_column_types(pg_catalog.to_regclass(table_name), hashes);
END $$;

-- Raises unless the shard has digests, and they have no other objects than relations. The planned statement names those, and so depends on them.
CREATE OR REPLACE FUNCTION pgrekey.check_relations(digests jsonb, relations regclass[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    watched record := pgrekey.compare_objects(digests);
BEGIN
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RAISE EXCEPTION 'pgrekey.check_relations requires READ COMMITTED, but transaction_isolation is %', current_setting('transaction_isolation');
    ELSIF watched.function_oids <> '{}' OR NOT watched.relation_oids <@ relations::oid[] THEN
        RAISE EXCEPTION 'the router lacks an object that the statement can use' USING ERRCODE = 'PR002', TABLE = 'object_digest';
    END IF;
    RETURN true;
END $$;

-- The prepared statement of assert_objects spares a custom plan the comparison.
CREATE OR REPLACE FUNCTION pgrekey.check_policies(digests jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RAISE EXCEPTION 'pgrekey.check_policies requires READ COMMITTED, but transaction_isolation is %', current_setting('transaction_isolation');
    END IF;
    PERFORM pgrekey.assert_objects('pgrekey_objects_' || to_hex(jsonb_hash_extended(digests, 0)), digests);
    RETURN true;
END $$;
