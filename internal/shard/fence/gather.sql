-- The functions with which a router gathers rows of several shards, and has one shard finish the statement.

-- The exact text of a value. The planner inlines this function. The text of the listed types depends on no setting.
CREATE OR REPLACE FUNCTION pgrekey.encode_value(value anyelement) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN pg_catalog.pg_typeof(value) OPERATOR(pg_catalog.=)
            ANY ('{smallint,integer,bigint,numeric,boolean,character varying,pg_catalog.text,pg_catalog.uuid}'::pg_catalog.regtype[])
        THEN value::pg_catalog.text ELSE pgrekey.format_value(value) END
$$;

-- The assignment of a cstring calls the input function of the result's type, and never a user's cast.
CREATE OR REPLACE FUNCTION pgrekey.parse_value(typed_null anyelement, value_text text, OUT result anyelement)
LANGUAGE plpgsql STABLE SET xmloption = content AS $$
BEGIN
    result := pg_catalog.textout(value_text);
END $$;

-- The inverse of encode_value. The result has the type and the collation of typed_null.
CREATE OR REPLACE FUNCTION pgrekey.decode_value(typed_null anyelement, value_text text) RETURNS anyelement LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN value_text IS NULL THEN typed_null ELSE pgrekey.parse_value(typed_null, value_text) END
$$;

CREATE OR REPLACE FUNCTION pgrekey.keep_state(state anyelement, value anyelement) RETURNS anyelement
LANGUAGE plpgsql IMMUTABLE STRICT AS 'BEGIN RETURN state; END';

CREATE OR REPLACE FUNCTION pgrekey.add_to_state(state anyelement, value anyelement) RETURNS anyelement
LANGUAGE plpgsql IMMUTABLE STRICT AS 'BEGIN RETURN state OPERATOR(pg_catalog.+) value; END';

-- PostgreSQL 15 lacks any_value.
CREATE OR REPLACE AGGREGATE pgrekey.any_gathered_value(anyelement) (SFUNC = pgrekey.keep_state, STYPE = anyelement);

-- Unlike sum, it returns the type of its argument.
CREATE OR REPLACE AGGREGATE pgrekey.sum_partials(anyelement) (SFUNC = pgrekey.add_to_state, STYPE = anyelement);
