-- The shard's side of objectdigest.go.

-- Returns each unqualified name of object_names that exists, or every name if that is null, with the text of all that the name makes a write run.
-- The text has no OID, so it is equal on shards with equal schemas. A partition belongs to its root, and adds only what it does not inherit.
CREATE OR REPLACE FUNCTION pgrekey.describe_objects(object_names name[])
RETURNS TABLE (object_name name, digest text, reached_sql text, relation_oids oid[], function_oids oid[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_custom_plan
SET quote_all_identifiers = off SET standard_conforming_strings = on SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE member (root_name, relation_oid) AS (
        SELECT relname, oid FROM pg_class
        WHERE (object_names IS NULL OR relname = ANY (object_names)) AND relkind IN ('r', 'p', 'v', 'S') AND NOT relispartition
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
                    replace(regexp_replace(pg_get_triggerdef(oid), '^.*? (BEFORE|AFTER|INSTEAD) ', ''), ' EXECUTE FUNCTION ', ' ')) END
            FROM pg_trigger WHERE tgrelid = relation_oid AND tgparentid = 0 AND tgenabled <> 'D' AND tgname !~ '^[!~]?pgrekey_'
                -- These functions implement CASCADE, SET NULL and SET DEFAULT.
                AND (NOT tgisinternal OR tgfoid IN (1646, 1647, 1650, 1651, 1652, 1653))
            UNION ALL
            SELECT concat('unique ', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey) ORDER BY 1),
                CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL OR indisexclusion THEN indexrelid::regclass END)
            FROM pg_index WHERE indrelid = relation_oid AND (indisunique OR indisexclusion) AND indisvalid
                AND coalesce(pg_partition_root(indexrelid), indexrelid) = indexrelid AND indexrelid::regclass::text !~ '\.pgrekey_'
            UNION ALL
            -- Deparsing without a relation takes no lock.
            SELECT (SELECT concat(quote_ident(attname || ' default'), ' ', pg_get_expr(adbin, 0)) FROM pg_attribute WHERE (attrelid, attnum) = (adrelid, adnum))
            FROM pg_attrdef WHERE adrelid = relation_oid AND adbin::text ~ ':funcformat 0 |SQLVALUEFUNCTION|:funcformat 3 ' AND adbin::text !~ '[{]VAR '
            UNION ALL
            -- The user's functions in checks and generated columns. Package exemption adds pgrekey.is_applier_session on some shards only.
            SELECT call[1]::regproc || '()' FROM regexp_matches(concat(
                ARRAY(SELECT conbin::text FROM pg_constraint WHERE conrelid = relation_oid AND conislocal),
                ARRAY(SELECT adbin::text FROM pg_attrdef WHERE adrelid = relation_oid)), ':funcid (\d{5,})', 'g') AS call
            WHERE call[1]::regproc::text !~ '^pgrekey[.]'
            UNION ALL
            SELECT objid::regclass::text FROM pg_depend
            WHERE (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, relation_oid, 'pg_class'::regclass, 'i') AND refobjsubid > 0
            UNION ALL
            SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = relation_oid AND ev_enabled <> 'D'
            UNION ALL
            SELECT concat_ws(' ', polcmd, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
            FROM pg_policy WHERE polrelid = relation_oid AND (SELECT relrowsecurity FROM pg_class WHERE oid = polrelid)))
        FROM member
        UNION ALL
        SELECT proname, NULL, oid, concat_ws(E'\n', pg_get_expr(proargdefaults, 0), prosrc, pg_get_function_sqlbody(oid), provolatile, prosecdef, proconfig)
        FROM pg_proc WHERE (object_names IS NULL OR proname = ANY (object_names)) AND prolang NOT IN (12, 13) -- Internal and C.
            AND pronamespace::regnamespace::text !~ '^(pg_|(pgrekey|pgrekey_override|information_schema)$)'
    )
    -- Version 15 qualifies more columns of a view than later versions do, and those quote more keywords, such as json.
    SELECT root_name, left(encode(sha256(convert_to(string_agg(DISTINCT regexp_replace(
            CASE WHEN sql ~ '^(CREATE RULE "_RETURN"|\n(BEGIN ATOMIC|RETURN))' THEN regexp_replace(sql, '("[^"]*"|\w+)\.', '', 'g') ELSE sql END,
            '"([a-z_]+)"', '\1', 'g') COLLATE "C", E'\n;'), 'UTF8')), 'hex'), 16) COLLATE "default",
        string_agg(DISTINCT sql, E'\n;') COLLATE "default",
        array_remove(array_agg(DISTINCT relation_oid), NULL), array_remove(array_agg(DISTINCT function_oid), NULL)
    FROM part GROUP BY root_name;
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.describe_objects FROM PUBLIC;

-- Raises unless each key of digests has that digest, which is empty for an absent object. Returns the OIDs behind those names.
-- Above READ COMMITTED it only returns the OIDs, because the transaction's snapshot can be older than the definitions that it runs.
CREATE OR REPLACE FUNCTION pgrekey.compare_objects(digests jsonb, OUT relation_oids oid[], OUT function_oids oid[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    object record;
    object_names name[] := ARRAY(SELECT jsonb_object_keys(digests));
    object_name name;
    present_digests jsonb := '{}';
    sequence_oid regclass;
BEGIN
    relation_oids := '{}'; function_oids := '{}';
    FOR object IN SELECT * FROM pgrekey.describe_objects(object_names) ORDER BY 1 LOOP
        present_digests[object.object_name::text] := to_jsonb(object.digest);
        relation_oids := relation_oids || object.relation_oids; function_oids := function_oids || object.function_oids;
    END LOOP;
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RETURN;
    END IF;
    FOREACH object_name IN ARRAY object_names LOOP
        IF digests ->> object_name <> coalesce(present_digests ->> object_name, '') THEN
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

-- IMMUTABLE, so that it runs only when the statement of prepare_object_check is planned. An error leaves no plan.
-- The volatile function that it calls takes a new snapshot. The result is that of assert_objects.
CREATE OR REPLACE FUNCTION pgrekey.check_objects_once(digests jsonb, watched_hash bigint) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF hashtextextended(pgrekey.compare_objects(digests)::text, 0) <> watched_hash THEN
        RAISE EXCEPTION 'DDL has created or dropped an object that the statement uses' USING ERRCODE = 'PR002';
    END IF;
    RETURN CASE WHEN current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN watched_hash || ' ' || gen_random_uuid() END;
END $$;

-- Prepares a statement whose plan is a constant, and which DDL on any object of digests invalidates. Its unreferenced WITH query
-- is never planned, so it needs no lock and no privilege. A function that no call can name unambiguously is compared in each execution.
-- It must never execute a prepared statement, because the caller can have replaced that.
CREATE OR REPLACE FUNCTION pgrekey.prepare_object_check(statement_name text, digests jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    watched record := pgrekey.compare_objects(digests);
    routine record;
    calls text := 'true';
    conditions text := 'true';
BEGIN
    FOR routine IN SELECT * FROM pg_proc WHERE oid = ANY (watched.function_oids) LOOP
        IF routine.prokind = 'f' AND routine.provariadic = 0 AND has_schema_privilege(routine.pronamespace, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (routine.proargtypes) AND typtype = 'p')
            AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = routine.proname AND oid <> routine.oid AND pronargdefaults > 0)
        THEN
            calls := format('%s, %s.%I(%s) IS NULL', calls, routine.pronamespace::regnamespace, routine.proname,
                (SELECT string_agg('NULL::' || type_oid::regtype, ', ') FROM unnest(routine.proargtypes) AS type_oid));
        ELSE
            conditions := format('%s AND pg_get_functiondef(%s) = %L', conditions, routine.oid, pg_get_functiondef(routine.oid));
        END IF;
    END LOOP;
    IF EXISTS (SELECT FROM pg_prepared_statement() WHERE name = statement_name) THEN
        EXECUTE format('DEALLOCATE %I', statement_name);
    END IF;
    EXECUTE format('PREPARE %I AS WITH dependency AS (SELECT ARRAY[''%s''::oid], ARRAY[%s])
        SELECT CASE WHEN %s THEN pgrekey.check_objects_once(%L, %L) ELSE '''' END', statement_name,
        array_to_string(watched.relation_oids || 'pgrekey.schema_state'::regclass::oid, '''::oid, '''), calls, conditions,
        digests, hashtextextended(watched::text, 0));
END $$;

-- See FormatObjectAssertion in objectdigest.go. The statement is absent at first, and invalid if it names a dropped function or a forbidden schema.
CREATE OR REPLACE FUNCTION pgrekey.assert_objects(statement_name text, digests jsonb) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    token text;
BEGIN
    FOR attempt_number IN 1..4 LOOP
        BEGIN
            EXECUTE 'EXECUTE ' || statement_name INTO token;
            IF token IS DISTINCT FROM '' THEN
                RETURN token;
            END IF;
        EXCEPTION WHEN invalid_sql_statement_name OR invalid_schema_name OR syntax_error_or_access_rule_violation OR SQLSTATE 'PR002' THEN
        END;
        PERFORM pgrekey.prepare_object_check(statement_name, digests);
    END LOOP;
    RAISE EXCEPTION 'DDL keeps changing the objects that the statement uses' USING ERRCODE = 'PR002';
END $$;
