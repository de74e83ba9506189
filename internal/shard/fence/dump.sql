-- The functions with which routers show pg_dump the application's own definitions. A move creates their tables when it needs them.

-- Returns the clause of REPLICA IDENTITY that a move has replaced, or null.
CREATE OR REPLACE FUNCTION pgrekey.find_declared_identity(table_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF table_oid < 16384 OR to_regclass('pgrekey.original_identity') IS NULL THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT clause FROM pgrekey.original_identity WHERE table_name = (
        SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) COLLATE "default"
        FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = table_oid));
END $$;

-- Returns null unless a move has replaced the table's replica identity.
CREATE OR REPLACE FUNCTION pgrekey.is_declared_identity(table_oid oid, index_oid oid) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
    SELECT pgrekey.find_declared_identity(table_oid) = 'USING INDEX ' || quote_ident(relname) FROM pg_class WHERE oid = index_oid
$$;

-- Returns the constraint that package exemption has replaced, or null.
CREATE OR REPLACE FUNCTION pgrekey.find_declared_constraint(replacement_oid oid) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regclass('pgrekey.exempted_constraint') IS NULL THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT original FROM pgrekey.exempted_constraint WHERE constraint_oid = replacement_oid);
END $$;

-- The session of pg_dump may read no view, so this repeats pgrekey.declared_sequence.
CREATE OR REPLACE FUNCTION pgrekey.find_declared_sequence(
    sequence_oid oid, OUT increment bigint, OUT max_value bigint, OUT start_value bigint)
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SELECT CASE WHEN seqincrement = applied_increment THEN declared_increment ELSE seqincrement END,
        -- A declared_max that interleaving has raised was the end of one shard's interval.
        CASE WHEN seqmax = applied_max AND (stage <> 'interleaved' OR declared_max > seqmax) THEN declared_max ELSE seqmax END,
        CASE WHEN seqstart::numeric - declared_start BETWEEN 0 AND applied_increment - 1 THEN declared_start ELSE seqstart END
    INTO increment, max_value, start_value
    FROM pg_sequence LEFT JOIN pgrekey.altered_sequence ON relation = seqrelid WHERE seqrelid = sequence_oid;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.remove_own_grants(grants aclitem[]) RETURNS aclitem[]
LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
    SELECT ARRAY(SELECT item FROM unnest(grants) AS item WHERE NOT starts_with(item::text, 'pgrekey_restricted='))
$$;
