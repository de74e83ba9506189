-- Type code is what PostgreSQL can select by the types of an expression, although no statement names it: the application's operators,
-- casts, checks of domains, overloads of built-in functions, and functions that row.name can call.
-- One digest covers all of it, under the object name "::". See journal/decisions/direct-ddl.md.

-- The part of digest after format_version_tag covers the functions, because each major version has other built-in names.
-- reached_sql has a call of each of the application's functions that the other part refers to.
CREATE OR REPLACE FUNCTION pgrekey.describe_type_code(OUT digest text, OUT reached_sql text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off
SET quote_all_identifiers = off SET standard_conforming_strings = on SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' PARALLEL SAFE AS $$
BEGIN
    WITH candidate (class_oid, object_oid, schema_oid, is_function, description, tree) AS (
        SELECT tableoid, oid, oprnamespace, false, concat_ws(' ', oid::regoperator, oprcode::oid::regprocedure), ':funcid ' || oprcode::oid
        FROM pg_operator WHERE oid >= 16384
        UNION ALL
        SELECT tableoid, oid, NULL, false, concat_ws(' ', castsource::regtype, casttarget::regtype, castcontext, castmethod, castfunc::regprocedure),
            ':funcid ' || castfunc
        FROM pg_cast WHERE oid >= 16384
        UNION ALL
        -- A check with only immutable built-in functions has the same result on each shard. 1247 is pg_type.
        -- Only some shards can have the CASE of package exemption, so its ELSE, the original check, counts instead.
        SELECT 1247, contypid, connamespace, false, concat_ws(' ', contypid::regtype, 'check',
            coalesce(original ->> 'condition', pgrekey.find_recorded_sql(oid, 'conbin'), pg_get_expr(conbin, 0))), tree
        FROM (SELECT * FROM pg_constraint WHERE contypid >= 16384 OFFSET 0) AS domain_check, pgrekey.find_declared_constraint(oid) AS original,
            coalesce(CASE WHEN original IS NOT NULL THEN substring(conbin::text FROM ' :defresult (.*)') END, conbin::text) AS tree
        WHERE (tree ~ '[{](SQLVALUEFUNCTION|COERCEVIAIO) ' OR EXISTS (
            SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') AS call
            WHERE call[1]::oid >= 16384 OR (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = call[1]::oid)))
        UNION ALL
        SELECT tableoid, oid, pronamespace, true, oid::regprocedure::text, NULL FROM pg_proc AS own
        WHERE oid >= 16384 AND pronamespace <> 'pgrekey'::regnamespace AND (
            (SELECT min(oid) < 16384 FROM pg_proc WHERE proname = own.proname)
            OR pronargs - pronargdefaults <= 1 AND (SELECT typcategory IN ('C', 'P') FROM pg_type WHERE oid = proargtypes[0]))
    ), code AS MATERIALIZED (
        SELECT is_function, tree, regexp_replace(description, '"([a-z_]+)"', '\1', 'g') COLLATE "C" AS description FROM candidate
        WHERE coalesce(schema_oid::regnamespace::text, '') !~ '^(pg_temp_|(pgrekey|pgrekey_override)$)'
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e') OFFSET 0)
    )
    SELECT concat(left(encode(sha256(convert_to(string_agg(description, E'\n' ORDER BY description) FILTER (WHERE NOT is_function), 'UTF8')), 'hex'), 16),
            pgrekey.format_version_tag(),
            left(encode(sha256(convert_to(string_agg(description, E'\n' ORDER BY description) FILTER (WHERE is_function), 'UTF8')), 'hex'), 16)),
        (SELECT coalesce(string_agg(DISTINCT call[1]::regproc || '()', ' '), '') FROM code, regexp_matches(tree, 'funcid ([0-9]{5,})', 'g') AS call
         WHERE call[1]::regproc::text !~ '^pgrekey[.]')
    INTO digest, reached_sql FROM code;
END $$;

-- Defines pgrekey.has_type_code(digest), whose result true proves that the shard has digest and that DDL invalidates its plans.
-- Unlike a query, a call sees the latest definition under any snapshot. With a null digest the result is always false.
CREATE OR REPLACE FUNCTION pgrekey.store_type_code_digest(digest text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    body CONSTANT text := format('BEGIN RETURN %s; END', CASE
        WHEN digest IS NULL THEN 'false'
        -- A shard without such functions also matches the digest of another major version.
        WHEN digest LIKE '%:' THEN format('pg_catalog.texteq($1, %L) OR pg_catalog.starts_with($1, %L) AND NOT pg_catalog.starts_with($1, %1$L)',
                                          digest, split_part(digest, ' ', 1) || ' ')
        ELSE format('pg_catalog.texteq($1, %L)', digest) END);
BEGIN
    IF body IS DISTINCT FROM (SELECT prosrc FROM pg_proc WHERE oid = to_regproc('pgrekey.has_type_code')) THEN
        EXECUTE format('CREATE OR REPLACE FUNCTION pgrekey.has_type_code(digest text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS %L', body);
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.store_type_code_digest FROM PUBLIC;

-- Stores the present digest on a shard with the event trigger. Its DDL fires no other event trigger.
CREATE OR REPLACE FUNCTION pgrekey.refresh_type_code_digest() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'pgrekey_ddl_plans') THEN
        RETURN;
    ELSIF NOT pgrekey.has_type_code((pgrekey.describe_type_code()).digest) THEN
        LOCK pgrekey.schema_state IN SHARE UPDATE EXCLUSIVE MODE; -- It waits for another transaction that stores a digest, but for no statement.
        PERFORM pgrekey.store_type_code_digest((pgrekey.describe_type_code()).digest);
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.refresh_type_code_digest FROM PUBLIC;

-- A new function, cast or constraint of a domain invalidates no plan, but a change of pg_namespace invalidates all.
CREATE OR REPLACE FUNCTION pgrekey.invalidate_plans() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tg_tag ~ '^DROP ' OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
        WHERE NOT in_extension AND coalesce(schema_name, '') !~ '^(pg_temp$|pgrekey($|_override$|_ddl_))')
    THEN
        PERFORM pgrekey.refresh_type_code_digest();
        EXECUTE format('CREATE SCHEMA pgrekey_ddl_plans_%1$s; DROP SCHEMA pgrekey_ddl_plans_%1$s', pg_current_xact_id());
    END IF;
END $$;

-- The condition is that of package directclient's event triggers. An attached shard has none, so its statements call read_catalog_stamp.
DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtname = 'pgrekey_ddl_end') AND pg_catalog.current_setting('is_superuser')::boolean THEN
        DROP EVENT TRIGGER IF EXISTS pgrekey_ddl_plans;
        PERFORM pgrekey.store_type_code_digest((pgrekey.describe_type_code()).digest);
        ALTER FUNCTION pgrekey.invalidate_plans SET session_replication_role = replica; -- Its own DDL fires no other event trigger.
        ALTER FUNCTION pgrekey.refresh_type_code_digest SET session_replication_role = replica;
        CREATE EVENT TRIGGER pgrekey_ddl_plans ON ddl_command_end WHEN tag IN (
            'CREATE FUNCTION', 'ALTER FUNCTION', 'CREATE PROCEDURE', 'ALTER PROCEDURE', 'ALTER ROUTINE', 'CREATE AGGREGATE', 'ALTER AGGREGATE',
            'CREATE OPERATOR', 'ALTER OPERATOR', 'DROP OPERATOR', 'CREATE CAST', 'DROP CAST', 'CREATE DOMAIN', 'ALTER DOMAIN', 'DROP DOMAIN'
        ) EXECUTE FUNCTION pgrekey.invalidate_plans();
        ALTER EVENT TRIGGER pgrekey_ddl_plans ENABLE ALWAYS;
    ELSE
        PERFORM pgrekey.store_type_code_digest(NULL);
    END IF;
END $$;

-- Changes with each DDL that invalidates no plan but can change what a statement runs, if that calls only function_names and writes only domain_oids.
-- SECURITY DEFINER, because an operator can revoke pg_proc from PUBLIC. Without the SET clause, each other search_path would plan its queries again.
CREATE OR REPLACE FUNCTION pgrekey.read_catalog_stamp(function_names name[], domain_oids oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SECURITY DEFINER PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stamp oid[] := ARRAY(SELECT oid FROM pg_cast WHERE oid >= 16384 UNION ALL SELECT oid FROM pg_constraint WHERE contypid >= 16384);
    function_name name;
    domain_oid oid;
BEGIN
    FOREACH function_name IN ARRAY function_names LOOP
        stamp := stamp || ARRAY(SELECT oid FROM pg_proc WHERE proname = function_name);
    END LOOP;
    FOREACH domain_oid IN ARRAY domain_oids LOOP
        stamp := stamp || (SELECT xmin::text::oid FROM pg_type WHERE oid = domain_oid);
    END LOOP;
    RETURN stamp;
END $$;

-- Raises unless the calling statement's snapshot has expected_digest.
CREATE OR REPLACE FUNCTION pgrekey.compare_type_code(expected_digest text) RETURNS void
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present_digest CONSTANT text := (pgrekey.describe_type_code()).digest;
BEGIN
    IF expected_digest <> present_digest AND (strpos(expected_digest, pgrekey.format_version_tag()) > 0
        OR split_part(expected_digest, ' ', 1) <> split_part(present_digest, ' ', 1))
    THEN
        RAISE 'the router lacks the present operators, casts, domains or overloads' USING ERRCODE = 'PR002', TABLE = 'object_digest';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.is_stored_digest_visible() RETURNS boolean
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT strpos(pg_get_functiondef(oid), prosrc) > 0 FROM pg_proc WHERE oid = 'pgrekey.has_type_code'::text::regproc);

-- The next two functions follow a false result of has_type_code in fencesql.FormatTypeCodeCheck.
-- This one runs while the statement is planned. It returns the stamp of a time at which the shard had digests, or of an earlier one.
CREATE OR REPLACE FUNCTION pgrekey.plan_type_code_check(digests jsonb, function_names name[]) RETURNS oid[]
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stamp CONSTANT oid[] := pgrekey.read_catalog_stamp(function_names, '{}');
BEGIN
    IF current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable') THEN
        PERFORM pgrekey.assert_objects('pgrekey_objects_' || to_hex(jsonb_hash_extended(digests, 0)), digests);
    -- Only managed shards get this check above READ COMMITTED. Their stored digest can be outdated by a rename or a dropped function.
    ELSIF pgrekey.is_stored_digest_visible() THEN
        PERFORM pgrekey.compare_type_code(digests ->> '::');
    ELSE
        RAISE 'DDL has changed an operator, a cast, a domain or an overload during the transaction' USING ERRCODE = 'PR002', TABLE = 'object_digest';
    END IF;
    RETURN stamp;
END $$;

-- This one runs in each execution.
CREATE OR REPLACE FUNCTION pgrekey.check_type_code(digest text, function_names name[], stamp oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.array_ne(pgrekey.read_catalog_stamp(function_names, '{}'), stamp) THEN
        PERFORM pgrekey.compare_type_code(digest);
    END IF;
    RETURN true;
END $$;
