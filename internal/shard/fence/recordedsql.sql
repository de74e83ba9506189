-- The shard's side of recordedsql.go.

CREATE TABLE IF NOT EXISTS pgrekey.recorded_sql (
    object_oid oid,
    -- The column of the catalog, as in list_stored_trees.
    part text,
    -- sql describes the object for as long as it has this tree, and read_tree_names contains these names.
    tree_hash bytea NOT NULL,
    names jsonb NOT NULL,
    sql text NOT NULL,
    -- The first names of this tree, and a hash of its SQL with those.
    original_names jsonb NOT NULL,
    original_hash bytea NOT NULL,
    -- The part and the object's qualified name, which are equal on all shards.
    identity text NOT NULL,
    PRIMARY KEY (object_oid, part)
);

-- Returns the parsed form of the SQL that routers read, with all else that deparse_tree prints except names. It takes no table lock.
-- It has no SET clause, so that the planner inlines it. 16384 is the first OID that initdb does not assign.
CREATE OR REPLACE FUNCTION pgrekey.list_stored_trees() RETURNS TABLE (class_oid oid, object_oid oid, part text, tree text, relation_oid oid)
LANGUAGE sql STABLE PARALLEL SAFE AS $$
    SELECT tableoid, oid, 'ev_action', concat(ev_type, is_instead, ev_qual, ev_action), ev_class FROM pg_rewrite
    UNION ALL SELECT tableoid, oid, 'polqual', polqual::text, polrelid FROM pg_policy
    UNION ALL SELECT tableoid, oid, 'polwithcheck', polwithcheck::text, polrelid FROM pg_policy
    UNION ALL SELECT tableoid, oid, 'tgqual',
        tgqual::text || ROW(tgtype, tgfoid, tgattr, encode(tgargs, 'hex'), tgdeferrable, tginitdeferred, tgoldtable, tgnewtable)::text, tgrelid
        FROM pg_trigger WHERE tgparentid = 0 AND tgname !~ '^[!~]?pgrekey_'
    UNION ALL SELECT tableoid, oid, 'prosqlbody', prosqlbody::text || concat(proargnames), 0::oid FROM pg_proc
    UNION ALL SELECT tableoid, oid, 'proargdefaults', proargdefaults::text, 0::oid FROM pg_proc
    UNION ALL SELECT tableoid, oid, 'adbin', adbin::text, adrelid FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, 'typdefaultbin', typdefaultbin::text, 0::oid FROM pg_type
    UNION ALL SELECT tableoid, oid, 'conbin', conbin::text, conrelid FROM pg_constraint WHERE conislocal
    UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid, 'indexprs', indexprs::text, indrelid FROM pg_index
    UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid, 'indpred', indpred::text, indrelid FROM pg_index
$$;

-- Returns the name of everything that the SQL of tree can mention, by its address. It takes no table lock.
CREATE OR REPLACE FUNCTION pgrekey.read_tree_names(class_oid oid, object_oid oid, tree text) RETURNS jsonb
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
    -- A list of aliases has a position for each column, also for one that the query does not use.
    has_from_clause CONSTANT boolean := strpos(tree, '{RANGETBLENTRY ') > 0;
    names jsonb;
    type_oids oid[];
BEGIN
    -- Each major version quotes other keywords.
    SELECT jsonb_object_agg(address, regexp_replace(name, '"([a-z_]+)"', '\1', 'g')), array_agg(refobjid) FILTER (WHERE refclassid = 'pg_type'::regclass)
    INTO names, type_oids
    FROM (SELECT refclassid, refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (class_oid, object_oid)
          -- pg_depend omits the types that only an empty array or the cast of a function prints.
          UNION SELECT 'pg_type'::regclass::oid, field[1]::oid, 0 FROM regexp_matches(tree, ':(?:array_typeid|funcresulttype) ([0-9]{5,})', 'g') AS field
          UNION ALL SELECT class_oid, object_oid, 0) AS dependency,
        LATERAL (
            SELECT concat_ws(' ', refclassid, refobjid), identity FROM pg_identify_object(refclassid, refobjid, 0)
            UNION ALL
            SELECT concat_ws(' ', refclassid, refobjid, attnum), attname::text COLLATE "default" FROM pg_attribute
            WHERE refclassid = 'pg_class'::regclass AND attrelid = refobjid AND attnum > 0 AND NOT attisdropped
                AND (has_from_clause OR attnum = refobjsubid)) AS named (address, name);
    IF type_oids IS NULL THEN
        RETURN names;
    END IF;
    RETURN names || (
        WITH RECURSIVE component (type_oid) AS (
            SELECT unnest(type_oids)
            UNION
            SELECT nested.* FROM component, LATERAL (
                SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
                FROM pg_type WHERE oid = type_oid
                UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = type_oid OR rngmultitypid = type_oid) AS nested)
        SELECT coalesce(jsonb_object_agg(concat_ws(' ', tableoid, oid), enumlabel), '{}') FROM pg_enum WHERE enumtypid = ANY (ARRAY(TABLE component)));
END $$;

-- Returns the SQL of a row of list_stored_trees, or NULL unless the shard has recorded it for the present tree and names. It takes no table lock.
CREATE OR REPLACE FUNCTION pgrekey.find_recorded_sql(target_oid oid, target_part text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
    recorded record;
BEGIN
    SELECT tree_hash, names, sql INTO recorded FROM pgrekey.recorded_sql WHERE (object_oid, part) = (target_oid, target_part);
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT recorded.sql FROM (SELECT * FROM pgrekey.list_stored_trees() WHERE (object_oid, part) = (target_oid, target_part) OFFSET 0) AS stored
        WHERE sha256(convert_to(tree, 'UTF8')) = recorded.tree_hash AND pgrekey.read_tree_names(class_oid, object_oid, tree) @> recorded.names);
END $$;

-- Returns NULL if another session has locked a table that the deparser needs.
CREATE OR REPLACE FUNCTION pgrekey.deparse_tree(object_oid oid, part text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET lock_timeout = '5ms'
SET quote_all_identifiers = off SET standard_conforming_strings = on SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
BEGIN
    CASE part
    WHEN 'ev_action' THEN RETURN (SELECT CASE ev_type WHEN '1' THEN pg_get_viewdef(ev_class) ELSE pg_get_ruledef(oid) END FROM pg_rewrite WHERE oid = object_oid);
    WHEN 'polqual' THEN RETURN (SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE oid = object_oid);
    WHEN 'polwithcheck' THEN RETURN (SELECT pg_get_expr(polwithcheck, polrelid) FROM pg_policy WHERE oid = object_oid);
    WHEN 'tgqual' THEN RETURN pg_get_triggerdef(object_oid);
    WHEN 'prosqlbody' THEN RETURN pg_get_function_sqlbody(object_oid);
    WHEN 'proargdefaults' THEN RETURN (SELECT pg_get_expr(proargdefaults, 0) FROM pg_proc WHERE oid = object_oid);
    WHEN 'adbin' THEN RETURN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = object_oid);
    WHEN 'typdefaultbin' THEN RETURN (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = object_oid);
    WHEN 'conbin' THEN RETURN (SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE oid = object_oid);
    WHEN 'indexprs' THEN RETURN (SELECT pg_get_expr(indexprs, indrelid) FROM pg_index WHERE indexrelid = object_oid);
    WHEN 'indpred' THEN RETURN (SELECT pg_get_expr(indpred, indrelid) FROM pg_index WHERE indexrelid = object_oid);
    END CASE;
EXCEPTION WHEN lock_not_available THEN
    RETURN NULL;
END $$;

-- Returns a value that is equal on two shards with the same recorded SQL.
CREATE OR REPLACE FUNCTION pgrekey.hash_recorded_sql() RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT concat(sum(('x' || left(encode(sha256(convert_to(identity || ' ' || sql, 'UTF8')), 'hex'), 16))::bit(64)::bigint)) FROM pgrekey.recorded_sql);
END $$;

-- Records the SQL of each new or changed tree, and deletes that of dropped ones. A locked object keeps its outdated record for a later call.
CREATE OR REPLACE FUNCTION pgrekey.record_sql() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    written pgrekey.recorded_sql[];
BEGIN
    LOCK pgrekey.recorded_sql IN SHARE ROW EXCLUSIVE MODE;
    WITH stored AS MATERIALIZED (
        SELECT * FROM pgrekey.list_stored_trees()
        -- Calls with constant arguments have one spelling, and deparsing them needs no lock.
        WHERE object_oid >= 16384 AND tree ~ '[{](?!(FUNCEXPR|CONST|SQLVALUEFUNCTION) )'
            -- Routers read a table's checks and indexes only if those call the application's functions, or read a setting or the time.
            AND (relation_oid = 0 OR part NOT IN ('conbin', 'indexprs', 'indpred')
                OR tree ~ ':funcid ([0-9]{5,}|1299|2077|2647|2648|3294) |[{](SQLVALUEFUNCTION|COERCEVIAIO|JSONEXPR) ')
    ), dropped AS (
        DELETE FROM pgrekey.recorded_sql AS recorded WHERE NOT EXISTS (SELECT FROM stored WHERE (object_oid, part) = (recorded.object_oid, recorded.part))
    ), changed AS MATERIALIZED (
        SELECT object_oid, part, sha256(convert_to(tree, 'UTF8')) AS tree_hash, pgrekey.read_tree_names(class_oid, object_oid, tree) AS names,
            pgrekey.deparse_tree(object_oid, part) AS sql, concat_ws(' ', class_oid, object_oid) AS address
        FROM stored, pg_identify_object(CASE relation_oid WHEN 0 THEN class_oid ELSE 'pg_class'::regclass END, coalesce(nullif(relation_oid, 0), object_oid), 0) AS parent
        WHERE CASE WHEN parent.schema !~ '^(pg_|(pgrekey|pgrekey_override|information_schema)$)' THEN pgrekey.find_recorded_sql(object_oid, part) IS NULL END
    ), upserted AS (
        INSERT INTO pgrekey.recorded_sql AS recorded
        SELECT object_oid, part, tree_hash, names, sql, names, sha256(convert_to(sql, 'UTF8')), concat_ws(' ', part, names ->> address)
        FROM changed WHERE sql IS NOT NULL
        ON CONFLICT (object_oid, part) DO UPDATE SET tree_hash = excluded.tree_hash, names = excluded.names, sql = excluded.sql, identity = excluded.identity,
            original_names = CASE recorded.tree_hash WHEN excluded.tree_hash THEN recorded.original_names ELSE excluded.names END,
            original_hash = CASE recorded.tree_hash WHEN excluded.tree_hash THEN recorded.original_hash ELSE excluded.original_hash END
        RETURNING recorded AS written_row
    )
    SELECT array_agg(written_row) INTO written FROM upserted;
    IF EXISTS (SELECT FROM unnest(written) WHERE pgrekey.find_recorded_sql(object_oid, part) IS NULL) THEN
        RAISE serialization_failure USING MESSAGE = 'DDL has changed an object while its SQL was recorded';
    ELSIF written IS NOT NULL THEN
        PERFORM pgrekey.refresh_type_code_digest();
    END IF;
END $$;

-- Returns a value that is equal for two records that had the same SQL, and have since seen the same renames and no other change.
CREATE OR REPLACE FUNCTION pgrekey.format_sql_history(original_hash bytea, original_names jsonb, names jsonb) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN concat(encode(original_hash, 'hex'), ARRAY(
        SELECT DISTINCT ROW(value, names ->> key)::text COLLATE "C" FROM jsonb_each_text(original_names) WHERE value IS DISTINCT FROM names ->> key ORDER BY 1));
END $$;

-- Returns the argument of adopt_sql for the other shards.
CREATE OR REPLACE FUNCTION pgrekey.export_sql() RETURNS jsonb LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(identity, jsonb_build_array(sql, pgrekey.format_sql_history(original_hash, original_names, names))), '{}')
        FROM pgrekey.recorded_sql WHERE pgrekey.find_recorded_sql(object_oid, part) IS NOT NULL);
END $$;

-- Replaces the SQL of each record that has the same history in exported. With is_copy the caller has proved all objects equal, and a new history starts.
CREATE OR REPLACE FUNCTION pgrekey.adopt_sql(exported jsonb, is_copy boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    LOCK pgrekey.recorded_sql IN SHARE ROW EXCLUSIVE MODE;
    IF is_copy THEN -- An older record lacks the columns and enum labels that were added since, and would miss their renames.
        UPDATE pgrekey.recorded_sql AS recorded SET names = present.names
        FROM (SELECT object_oid, part, sha256(convert_to(tree, 'UTF8')) AS tree_hash, pgrekey.read_tree_names(class_oid, object_oid, tree) AS names
              FROM pgrekey.list_stored_trees() JOIN pgrekey.recorded_sql USING (object_oid, part) OFFSET 0) AS present
        WHERE (present.object_oid, present.part, present.tree_hash) = (recorded.object_oid, recorded.part, recorded.tree_hash)
            AND present.names @> recorded.names AND present.names <> recorded.names;
    END IF;
    UPDATE pgrekey.recorded_sql SET sql = value ->> 0, original_names = CASE WHEN is_copy THEN names ELSE original_names END,
        original_hash = CASE WHEN is_copy THEN sha256(convert_to(value ->> 0, 'UTF8')) ELSE original_hash END
    FROM jsonb_each(exported)
    WHERE key = identity AND CASE
        WHEN is_copy THEN (sql, original_names, original_hash) <> (value ->> 0, names, sha256(convert_to(value ->> 0, 'UTF8')))
        ELSE sql <> value ->> 0 AND pgrekey.format_sql_history(original_hash, original_names, names) = value ->> 1 END
        -- A time wrapper or an exemption can exist on some shards only.
        AND regexp_count(sql, 'pgrekey[.]') = regexp_count(value ->> 0, 'pgrekey[.]');
    IF FOUND THEN
        PERFORM pgrekey.refresh_type_code_digest();
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.record_sql, pgrekey.adopt_sql FROM PUBLIC;
