-- Finds stored values that have the start time of the shard's transaction, as a conversion of the text 'now' returns it.
-- The setting pgrekey.time_report is empty, 'enabled', 'sent' or 'refused'. storedtime.go has its statements.

-- Reports whether a value of the type has a component that is a time with microseconds. A rounded one often equals
-- the shard's time without a conversion. Modifier 6 is the full precision.
CREATE OR REPLACE FUNCTION pgrekey.has_exact_time_component(root_type oid, root_modifier integer) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE component (type_oid, modifier) AS (
            SELECT root_type, root_modifier
            UNION
            SELECT part.* FROM component, LATERAL (
                SELECT typbasetype, typtypmod FROM pg_type WHERE oid = type_oid AND typbasetype <> 0
                UNION ALL SELECT typelem, modifier FROM pg_type WHERE oid = type_oid AND typelem <> 0 AND typbasetype = 0
                UNION ALL SELECT atttypid, atttypmod FROM pg_type JOIN pg_attribute ON attrelid = typrelid
                          WHERE pg_type.oid = type_oid AND attnum > 0 AND NOT attisdropped
                UNION ALL SELECT rngsubtype, -1 FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid)) AS part)
        SELECT FROM component WHERE type_oid = ANY ('{timestamptz,timestamp,timetz,time}'::regtype[]::oid[]) AND modifier IN (-1, 6));
END $$;

-- has_exact_time_component for a user-defined type. It is IMMUTABLE, so that the planner evaluates it once.
CREATE OR REPLACE FUNCTION pgrekey.can_contain_exact_time(typed_null anyelement) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN pgrekey.has_exact_time_component(pg_catalog.pg_typeof(typed_null), -1);
END $$;

-- Reports whether the text of a value has the shard's time as a whole component, in the session's DateStyle or in ISO.
CREATE OR REPLACE FUNCTION pgrekey.contains_shard_time(value_text text) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    components CONSTANT text COLLATE "C" := translate(value_text, '+-"''\(){}[]', ',,,,,,,,,,,');
BEGIN
    RETURN strpos(components, to_char(now(), 'YYYY,MM,DD ') || LOCALTIME::text || ',') > 0
        OR strpos(components, ',' || LOCALTIME::text || ',') > 0
        OR strpos(replace(components, ' ', ','), translate(LOCALTIMESTAMP::text, '- ', ',,') || ',') > 0;
END $$;

-- Sends fence.CodeShardTime if value_text has the shard's time, and returns value_text.
CREATE OR REPLACE FUNCTION pgrekey.report_shard_time(value_text text) RETURNS text LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.strpos(value_text COLLATE "C", LOCALTIME::pg_catalog.text) > 0 AND pgrekey.contains_shard_time(value_text) THEN
        RAISE INFO '%', pg_catalog.to_json(pg_catalog.now()) #>> '{}' USING ERRCODE = 'PR033';
    END IF;
    RETURN value_text;
END $$;

-- Raises unless the shard's time equals the transaction's, also after rounding to milliseconds.
CREATE OR REPLACE FUNCTION pgrekey.refuse_shard_time() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    transaction_time CONSTANT timestamptz := nullif(current_setting('pgrekey.transaction_time', true), '');
BEGIN
    IF (now() IN (transaction_time, transaction_time::timestamptz(3))) IS NOT TRUE THEN
        PERFORM pgrekey.raise_refusal('0A000',
            'a deferred trigger converts the text ''now'' to a time, and would get the time of one shard instead of that of the transaction',
            'Call now() instead, or keep the transaction on one shard.');
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.refuse_deferred_shard_time() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('pgrekey.time_report', true) = 'sent' THEN
        PERFORM pgrekey.refuse_shard_time();
    END IF;
    PERFORM pg_catalog.set_config('pgrekey.time_report', 'refused', true);
END $$;

-- Reports or refuses a row that gets the shard's time. The arguments have the text of its columns that can contain one.
CREATE OR REPLACE FUNCTION pgrekey.report_stored_time(old_text text, new_text text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT pgrekey.contains_shard_time(new_text) OR pgrekey.contains_shard_time(old_text) THEN
        RETURN;
    ELSIF pg_catalog.current_setting('pgrekey.time_report') = 'refused' THEN
        PERFORM pgrekey.refuse_shard_time();
    ELSE
        PERFORM pg_catalog.set_config('pgrekey.time_report', 'sent', true), pgrekey.report_shard_time(new_text);
    END IF;
END $$;

-- The check of the row trigger of a sharded table, for a row of a reference table.
CREATE OR REPLACE FUNCTION pgrekey.check_reference_time(relation regclass, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('pgrekey.time_report', true) IN ('enabled', 'refused') AND strpos(concat(new_row), LOCALTIME::text) > 0 THEN
        EXECUTE (SELECT format('SELECT pgrekey.report_stored_time(concat(ROW(%s)) COLLATE "C", concat(ROW(%s)) COLLATE "C")',
                               string_agg(format('($1).%I', attname), ', '), string_agg(format('($2).%I', attname), ', '))
                 FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
                     AND pgrekey.has_exact_time_component(atttypid, atttypmod))
            USING old_row, new_row;
    END IF;
END $$;

-- Reports whether a value, or a component of an array, a range or a composite value, is the word now and those that PostgreSQL accepts beside it.
CREATE OR REPLACE FUNCTION pgrekey.has_now_component(value_text text) RETURNS boolean
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp
RETURN EXISTS (
    SELECT FROM unnest(CASE WHEN value_text COLLATE "C" ~ '^\s*[{(\[]' THEN string_to_array(value_text COLLATE "C", ',') ELSE ARRAY[value_text] END) AS component
    WHERE regexp_replace(component COLLATE "C", '\m(at|on|[ap]m|ad|bc|dst|(sun|mon|tue|wed|thu|fri|sat)[a-z]*)\M|^\s*[][0-9:]+=', '', 'gi') ~* '^\W*now\W*$');

-- Returns the operand of a conversion to a time, unless it has the text 'now'. format is 'text', 'xml', or 'json', which includes hstore.
-- The router recognizes the message.
CREATE OR REPLACE FUNCTION pgrekey.refuse_now_text(operand anyelement, format text) RETURNS anyelement
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    operand_text text COLLATE "C" := operand::text;
BEGIN
    IF operand_text ~ '\\|&#' THEN -- Escapes of the three letters and of white space.
        operand_text := regexp_replace(regexp_replace(regexp_replace(regexp_replace(operand_text,
            '\\u00[46]e|&#(x0*[46]e|0*(78|110));', 'n', 'gi'), '\\u00[46]f|&#(x0*[46]f|0*(79|111));', 'o', 'gi'),
            '\\u00[57]7|&#(x0*[57]7|0*(87|119));', 'w', 'gi'), CASE format WHEN 'text' THEN '\\' ELSE '\\u00[02].|\\[fnrt]|&#\w+;' END,
            CASE format WHEN 'text' THEN '' ELSE ' ' END, 'g');
    END IF;
    IF format = 'xml' THEN -- The text of an element includes that of its descendants.
        operand_text := operand_text || '<' || regexp_replace(operand_text, '<!\[CDATA\[|\]\]>|<[^>]*>', '', 'g');
    END IF;
    IF operand_text ~* 'now' AND (pgrekey.has_now_component(operand_text) AND (format = 'text' OR operand_text !~ '^\s*[{\[]') OR format <> 'text' AND EXISTS (
        SELECT FROM regexp_matches(operand_text, CASE format WHEN 'xml' THEN '[^<>"'']+' ELSE '"((?:[^"\\]|\\.)*)"' END, 'g') AS part
        WHERE part[1] ~* 'now' AND pgrekey.has_now_component(replace(part[1], 'CDATA', ''))))
    THEN
        RAISE feature_not_supported USING HINT = 'Call now() instead, or keep the transaction''s uses of the time on one shard.', MESSAGE =
            'the statement converts the text ''now'' to a time, and would get the time of one shard instead of that of the transaction';
    END IF;
    RETURN operand;
END $$;
-- The planner removes the calls of these overloads.
CREATE OR REPLACE FUNCTION pgrekey.refuse_now_text(timestamptz, text) RETURNS timestamptz LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey.refuse_now_text(timestamp, text) RETURNS timestamp LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey.refuse_now_text(date, text) RETURNS date LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN $1;
