-- The time of a client's transaction, which a router sends to each shard as a parameter or in a setting. Each function has
-- the name of the built-in one that it replaces, so that a result column keeps its name. The planner inlines them.
CREATE OR REPLACE FUNCTION pgrekey.statement_timestamp() RETURNS timestamptz
    LANGUAGE sql STABLE PARALLEL SAFE RETURN pg_catalog.current_setting('pgrekey.statement_time')::timestamptz;
CREATE OR REPLACE FUNCTION pgrekey.now(timestamptz DEFAULT pg_catalog.current_setting('pgrekey.transaction_time')::timestamptz)
    RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey.transaction_timestamp(timestamptz DEFAULT pgrekey.now())
    RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey."current_timestamp"(timestamptz DEFAULT pgrekey.now())
    RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey."localtimestamp"(timestamptz DEFAULT pgrekey.now())
    RETURNS timestamp LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey."current_time"(timestamptz DEFAULT pgrekey.now())
    RETURNS timetz LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey."localtime"(timestamptz DEFAULT pgrekey.now())
    RETURNS time LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;
CREATE OR REPLACE FUNCTION pgrekey."current_date"(timestamptz DEFAULT pgrekey.now())
    RETURNS date LANGUAGE sql STABLE PARALLEL SAFE RETURN $1;

-- Reports whether a cast of the argument to a date or time type reads the time, and raises if it computes another value from that.
-- The pattern is that of sqlroute.IsNowText. The planner removes a call of the second overload.
CREATE OR REPLACE FUNCTION pgrekey.is_now_text(text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN $1 COLLATE "C" !~~* '%now%' THEN false
    WHEN $1 COLLATE "C" ~* E'^([\\s!-*,:-@[-`{-~]|\\m(at|on)\\M)*\\mnow\\M([\\s!-*,:-@[-`{-~]|\\m(at|on)\\M)*$' THEN true
    ELSE pgrekey.refuse_now_text($1, 'text') IS NULL END;
CREATE OR REPLACE FUNCTION pgrekey.is_now_text(anyelement) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT false';

CREATE OR REPLACE FUNCTION pgrekey.refuse_changed_date() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE feature_not_supported USING HINT = 'Repeat the transaction.',
        MESSAGE = 'the statement reads the date on a shard that has joined the transaction on another day';
END $$;

-- Raises unless each check that reads the time has the same result for checked_row under the shard's time and the transaction's.
-- The pattern matches now, transaction_timestamp, statement_timestamp, and CURRENT_TIME to LOCALTIMESTAMP(n).
CREATE OR REPLACE FUNCTION pgrekey.check_time(table_oid oid, schema_name name, table_name name, checked_row anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    time_check record;
    passes_on_shard boolean;
    passes_in_transaction boolean;
BEGIN
    FOR time_check IN
        SELECT conname, pg_catalog.pg_get_expr(conbin, conrelid) AS sql, columns
        FROM (SELECT conname, conbin, conrelid, '*' AS columns FROM pg_catalog.pg_constraint WHERE conrelid = table_oid
              UNION ALL SELECT conname, conbin, conrelid, pg_catalog.format('%I AS value', attname)
              FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_constraint ON contypid = atttypid
              WHERE attrelid = table_oid AND atttypid >= 16384) AS found_check
        WHERE conbin::text ~ ':funcid (1299|2647|2648) |SQLVALUEFUNCTION :op [1-8] ' ORDER BY conname
    LOOP
        EXECUTE pg_catalog.format('SELECT (%s) IS NOT FALSE, (%s) IS NOT FALSE FROM (SELECT ($1).%s) AS %I', time_check.sql,
            pg_catalog.regexp_replace(time_check.sql,
                '(?<![\w."])(?:(?:pg_catalog[.])?(now|(?:transaction|statement)_timestamp)[(][)]|((?:CURRENT_|LOCAL)TIME(?:STAMP)?)\M)',
                'pgrekey.\1\2()', 'g'),
            time_check.columns, table_name) INTO passes_on_shard, passes_in_transaction USING checked_row;
        IF passes_on_shard AND NOT passes_in_transaction THEN
            RAISE check_violation USING SCHEMA = schema_name, TABLE = table_name, CONSTRAINT = time_check.conname,
                MESSAGE = pg_catalog.format('new row for relation "%s" violates check constraint "%s"', table_name, time_check.conname);
        ELSIF passes_in_transaction AND NOT passes_on_shard THEN
            PERFORM pgrekey.raise_refusal('0A000',
                pg_catalog.format('check constraint "%s" accepts the row at the time of the transaction, '
                    'but not at the time of one of its shards', time_check.conname),
                'Keep the transaction''s uses of the time on one shard.');
        END IF;
    END LOOP;
END $$;

-- Runs check_time, and replaces the shard's own time that moddatetime has stored.
-- The argument is the name of the root table. FormatSetTime describes the setting.
CREATE OR REPLACE FUNCTION pgrekey.adjust_time() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    corrections pg_catalog.jsonb := pg_catalog.current_setting('pgrekey.time_corrections');
    correction pg_catalog.jsonb;
BEGIN
    FOR correction_index IN 0 .. pg_catalog.jsonb_array_length(corrections) - 1 LOOP
        correction := corrections[correction_index];
        CONTINUE WHEN correction ->> 0 <> TG_ARGV[0];
        IF correction[1] IS NULL THEN
            PERFORM pgrekey.check_time(TG_RELID, TG_TABLE_SCHEMA, TG_TABLE_NAME, NEW);
            CONTINUE;
        END IF;
        CONTINUE WHEN TG_OP <> 'UPDATE' OR correction[1] = correction[2]
            OR pg_catalog.record_image_ne(NEW, pg_catalog.jsonb_populate_record(NEW, correction[1]));
        NEW := pg_catalog.jsonb_populate_record(NEW, correction[2]);
    END LOOP;
    RETURN NEW;
END $$
