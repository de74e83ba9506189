-- The text of values, for row moves, writes to reference tables, and the columns that a move carries in text format.

-- Reports whether the type is or contains one of the two that have their own format_value.
CREATE OR REPLACE FUNCTION pgrekey.has_lossy_output(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
BEGIN
    IF type_oid < 10000 THEN
        RETURN type_oid = ANY ('{pg_catalog.xml,pg_catalog._xml,pg_catalog.tsquery,pg_catalog._tsquery}'::regtype[]);
    END IF;
    RETURN (SELECT CASE
        WHEN typtype = 'c' THEN (SELECT coalesce(bool_or(pgrekey.has_lossy_output(atttypid)), false) FROM pg_catalog.pg_attribute
                                 WHERE attrelid = typrelid AND attnum > 0)
        WHEN typtype IN ('r', 'm') THEN (SELECT pgrekey.has_lossy_output(rngsubtype) FROM pg_catalog.pg_range
                                         WHERE type_oid IN (rngtypid, rngmultitypid))
        ELSE pgrekey.has_lossy_output(greatest(typbasetype, typelem))
        END FROM pg_catalog.pg_type WHERE oid = type_oid);
END $$;

-- The output function of tsquery omits the parentheses of a & (b & c), which does not equal a & b & c.
-- The binary format has the tree: after a count, each operator precedes its right and then its left operand.
CREATE OR REPLACE FUNCTION pgrekey.format_value(value tsquery) RETURNS text LANGUAGE plpgsql STABLE STRICT
SET search_path = pg_catalog, pg_temp SET client_encoding = 'UTF8' AS $$
DECLARE
    encoded CONSTANT bytea := tsquerysend(value);
    operand_tag CONSTANT integer := 1;
    max_lexeme_length CONSTANT integer := 2048;
    item_offset integer := 4;
    lexeme bytea;
    flags text;
    operator_text text;
    -- tokens has the text from right to left. pending_tokens is a stack of those that precede an unfinished operand.
    tokens text[] := '{}';
    pending_tokens text[] := '{}';
    pending_count integer := 0;
BEGIN
    WHILE item_offset < length(encoded) LOOP
        IF get_byte(encoded, item_offset) <> operand_tag THEN
            operator_text := (ARRAY['!', '&', '|', '<->'])[get_byte(encoded, item_offset + 1)];
            item_offset := item_offset + 2;
            IF operator_text = '<->' THEN
                operator_text := format('<%s>', 256 * get_byte(encoded, item_offset) + get_byte(encoded, item_offset + 1));
                item_offset := item_offset + 2;
            END IF;
            tokens := array_append(tokens, ')');
            pending_count := pending_count + 1;
            pending_tokens[pending_count] := CASE operator_text WHEN '!' THEN '(!' ELSE '(' END;
            CONTINUE WHEN operator_text = '!';
            pending_count := pending_count + 1;
            pending_tokens[pending_count] := operator_text;
            CONTINUE;
        END IF;
        -- An operand has a bit mask of weights, a prefix flag and a terminated lexeme.
        lexeme := substr(encoded, item_offset + 4, max_lexeme_length + 1);
        lexeme := substr(lexeme, 1, position(decode('00', 'hex') IN lexeme) - 1);
        SELECT concat(repeat('*', get_byte(encoded, item_offset + 2)), string_agg(substr('DCBA', bit_index + 1, 1), '')) INTO flags
        FROM generate_series(0, 3) AS bit_index WHERE get_bit(encoded, 8 * (item_offset + 1) + bit_index) = 1;
        tokens := array_append(tokens, concat(
            '''', replace(replace(convert_from(lexeme, 'UTF8'), E'\\', E'\\\\'), '''', ''''''), '''', ':' || nullif(flags, '')));
        item_offset := item_offset + length(lexeme) + 4;
        WHILE pending_count > 0 LOOP
            tokens := array_append(tokens, pending_tokens[pending_count]);
            pending_count := pending_count - 1;
            EXIT WHEN NOT starts_with(pending_tokens[pending_count + 1], '(');
        END LOOP;
    END LOOP;
    RETURN (SELECT coalesce(string_agg(token, ' ' ORDER BY ordinality DESC), '') FROM unnest(tokens) WITH ORDINALITY AS token);
END $$;

-- The output function of xml omits the XML declaration and a newline.
CREATE OR REPLACE FUNCTION pgrekey.format_value(value xml) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE RETURN value::text;

-- The text of a value, exact and in a form that the router can compute a key from. format calls the type's
-- output function. A cast to text is a different function for bpchar, which it trims, and for any type that has a user's cast.
CREATE OR REPLACE FUNCTION pgrekey.format_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT
SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET bytea_output = hex AS $$
BEGIN
    IF pgrekey.has_lossy_output(pg_catalog.pg_typeof(value)) THEN
        RETURN pgrekey.format_components(value);
    END IF;
    RETURN pg_catalog.format('%s', value);
END $$;

-- format_value of a value whose type is known not to have has_lossy_output.
CREATE OR REPLACE FUNCTION pgrekey.format_lossless_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT
SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET bytea_output = hex AS $$
BEGIN
    RETURN pg_catalog.format('%s', value);
END $$;

-- format_value of an array's element or a range's bound.
CREATE OR REPLACE FUNCTION pgrekey.format_quoted_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN '"' || replace(replace(pgrekey.format_value(value), E'\\', E'\\\\'), '"', E'\\"') || '"';
END $$;

-- format_value of a container, whose output function would call the lossy one of a component.
CREATE OR REPLACE FUNCTION pgrekey.format_components(value anyelement, OUT value_text text) LANGUAGE plpgsql STABLE STRICT
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE (SELECT CASE
        WHEN typbasetype <> 0 THEN format('SELECT pgrekey.format_value($1::%s)', typbasetype::regtype)
        WHEN typrelid <> 0 THEN (
            SELECT format('SELECT ROW(%s)::text', string_agg(format('pgrekey.format_value(($1).%I)', attname), ', ' ORDER BY attnum))
            FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped)
        WHEN typtype = 'r' THEN $range$
            SELECT CASE WHEN isempty($1) THEN 'empty' ELSE concat(
                CASE WHEN lower_inc($1) THEN '[' ELSE '(' END, pgrekey.format_quoted_value(lower($1)), ',',
                pgrekey.format_quoted_value(upper($1)), CASE WHEN upper_inc($1) THEN ']' ELSE ')' END) END $range$
        WHEN typtype = 'm' THEN $multirange$
            SELECT concat('{', string_agg(pgrekey.format_value(element), ','), '}') FROM unnest($1) AS element $multirange$
        -- The text of an array of placeholders supplies the bounds and the braces.
        ELSE $array$
            SELECT CASE cardinality($1) WHEN 0 THEN '{}' ELSE format(
                (SELECT array_fill('%s'::text, array_agg(array_length($1, dimension) ORDER BY dimension),
                                   array_agg(array_lower($1, dimension) ORDER BY dimension))::text
                 FROM generate_series(1, array_ndims($1)) AS dimension),
                VARIADIC ARRAY(
                    SELECT coalesce(pgrekey.format_quoted_value(element), 'NULL')
                    FROM (SELECT unnest($1) AS element) AS elements)) END $array$
        END FROM pg_type WHERE oid = pg_typeof(value)) INTO value_text USING value;
END $$;
