-- A statement that gives rows the key of another shard runs on their present shard, with its triggers, rules, policies and cascades.
--   1. begin_departures precedes it.
--   2. The row trigger passes each written row that belongs elsewhere to depart_row. That precedes the triggers of the
--      foreign keys, which skip the check of a deleted row but still run its ON UPDATE actions.
--   3. The router reads the rows with end_departures, and gives them to store_moved_rows on their owners.
-- No trigger, rule, policy or privilege of the application applies to the DELETE of step 2 or the INSERT of step 3.

DROP FUNCTION IF EXISTS pgrekey.collect_moved_rows, pgrekey.normalize_value, pgrekey.check_movable, pgrekey.assign_value;

-- One row, which stream readers read as the administrator. Before format version 5 it was also the routers' secret.
ALTER TABLE IF EXISTS pgrekey.router_secret RENAME TO marker_secret;
CREATE TABLE IF NOT EXISTS pgrekey.marker_secret AS SELECT gen_random_uuid()::text AS secret;
-- Hides it from the members of pg_read_all_data.
ALTER TABLE pgrekey.marker_secret ENABLE ROW LEVEL SECURITY;

-- Logs a message that removes changes from the stream. The reader ignores one without change.ComputeMarkerProof.
CREATE OR REPLACE FUNCTION pgrekey.emit_marker(prefix text, content text) RETURNS pg_lsn
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN pg_logical_emit_message(true, prefix, (
        SELECT encode(sha256(convert_to(format('%s marker %s', secret, pg_current_xact_id()::xid), 'UTF8')), 'hex') || content
        FROM pgrekey.marker_secret));
END $$;
REVOKE EXECUTE ON FUNCTION pgrekey.emit_marker FROM PUBLIC;

-- No row of these two tables is ever committed. The first has the transactions that may run one step of a row move.
CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.authorized_row_move (transaction_id xid8 PRIMARY KEY, moves_inserted_rows boolean NOT NULL);
-- The application's code runs while this is true. The other steps consume their authorization before any such code can commit a write.
ALTER TABLE pgrekey.authorized_row_move ADD COLUMN IF NOT EXISTS is_departing boolean NOT NULL DEFAULT false;
CREATE UNLOGGED TABLE IF NOT EXISTS pgrekey.departed_row (transaction_id xid8, relation oid, keyspace_ids json, row_text text);
CREATE INDEX IF NOT EXISTS departed_row_index ON pgrekey.departed_row (transaction_id);

CREATE OR REPLACE FUNCTION pgrekey.authorize_row_move(proof text, moves_inserted_rows boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pgrekey.is_proof_valid('row_move', proof) THEN
        PERFORM pgrekey.refuse_proof('move rows between shards');
    END IF;
    INSERT INTO pgrekey.authorized_row_move VALUES (pg_current_xact_id(), $2);
END $$;

CREATE OR REPLACE FUNCTION pgrekey.require_authorization(is_authorized boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT is_authorized THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a pgrekey router can move rows between shards';
    END IF;
END $$;

-- A cut can change the readable ranges during the statement. So the row trigger and the
-- stream's reader, which must omit exactly the departed rows, both use the ranges of this moment.
CREATE OR REPLACE FUNCTION pgrekey.begin_departures() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pgrekey.authorized_row_move SET is_departing = true WHERE transaction_id = pg_current_xact_id() AND NOT is_departing;
    PERFORM pgrekey.require_authorization(FOUND);
    PERFORM set_config('pgrekey.row_move_xid', authorized_row_move.xmin::text, true), set_config('pgrekey.departing_relations', '', true),
        set_config('pgrekey.row_move_ranges', readable::text, true), pgrekey.emit_marker('pgrekey_row_move', readable::text)
    FROM pgrekey.authorized_row_move, pgrekey.shard_state WHERE transaction_id = pg_current_xact_id();
END $$;

-- Reports whether the calling transaction has written a visible row, whose xmin is writer. No subtransaction precedes its parent.
CREATE OR REPLACE FUNCTION pgrekey.is_own_write(writer xid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own_id CONSTANT bigint := pg_current_xact_id()::text;
    distance CONSTANT bigint := (writer::text::bigint - own_id) & 4294967295;
BEGIN
    RETURN CASE WHEN distance < 2147483648 THEN pg_xact_status((own_id + distance)::text::xid8) = 'in progress' ELSE false END;
END $$;

-- If the statement has updated tuple again, the call for the later version moves the row.
-- The row trigger calls it as the client, so the client's code can too. That code cannot select a row which the transaction has not written,
-- nor keep one from the router: end_arrivals discards only the rows without keyspace_ids, for which this STRICT function does nothing.
CREATE OR REPLACE FUNCTION pgrekey.depart_row(relation regclass, tuple tid, operation text, keyspace_ids json) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    -- Each change of session_replication_role discards the session's plans, so each query here is then planned again for each row.
    -- The setting spares those of the catalogs. It lists the relations with delete code whose output is exact, so a false entry fires no trigger.
    is_listed CONSTANT boolean := relation::oid = ANY (nullif(current_setting('pgrekey.departing_relations', true), '')::oid[]);
    has_delete_code boolean := is_listed;
    setting text;
BEGIN
    IF is_listed IS NOT TRUE THEN
        has_delete_code := EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation)
            OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & 8 <> 0 AND tgname !~ '^[!~]?pgrekey_');
    END IF;
    IF is_listed IS NOT TRUE AND has_delete_code THEN
        PERFORM set_config('pgrekey.departing_relations', (nullif(current_setting('pgrekey.departing_relations', true), '')::oid[] || oid)::text, true)
        FROM pg_class WHERE oid = relation AND NOT pgrekey.has_lossy_output(reltype);
    END IF;
    PERFORM pgrekey.emit_marker('pgrekey_parking', 'begin') FROM pgrekey.authorized_row_move
    WHERE transaction_id = pg_current_xact_id() AND is_departing AND (moves_inserted_rows OR operation = 'UPDATE' OR pg_trigger_depth() > 1);
    IF NOT FOUND THEN
        PERFORM pgrekey.raise_refusal('PR003', format('the shard key of the new row of table %s belongs to another shard', relation));
    END IF;
    setting := CASE WHEN has_delete_code THEN set_config('session_replication_role', 'replica', true) END;
    EXECUTE format('WITH removed AS (DELETE FROM ONLY %s AS stored WHERE ctid = $1 AND pgrekey.is_own_write(xmin)
                                     RETURNING pgrekey.%s(stored.*))
                    INSERT INTO pgrekey.departed_row SELECT pg_current_xact_id(), $2, $3, * FROM removed',
                   relation, CASE WHEN is_listed THEN 'format_lossless_value' ELSE 'format_value' END)
        USING tuple, relation, keyspace_ids;
    setting := CASE WHEN has_delete_code THEN set_config('session_replication_role', 'origin', true) END;
    RETURN pgrekey.emit_marker('pgrekey_parking', 'end') IS NOT NULL;
END $$;

-- Always qualified, because a type in pg_catalog, such as line, hides the row type of a table with its name. 1259 is pg_class.
CREATE OR REPLACE FUNCTION pgrekey.format_row_type(relation oid) RETURNS text LANGUAGE sql STABLE
RETURN (pg_catalog.pg_identify_object(1259, relation, 0)).identity;

-- Returns a subquery for the rows of relation among those whose relations and texts are in the arrays $1 and $2.
CREATE OR REPLACE FUNCTION pgrekey.format_moved_rows(relation regclass) RETURNS text LANGUAGE sql STABLE
RETURN format('(SELECT (parsed).* FROM (SELECT row_text::%s AS parsed FROM unnest($1, $2) AS listed (relation, row_text)
                                        WHERE pg_catalog.oideq(relation, %L) OFFSET 0) AS moved)', pgrekey.format_row_type(relation), relation::oid);

-- Returns one row for each column of each foreign key that refers to the rows of partition.
-- comparison is the SQL condition that the column is equal in the rows called referred and referring.
CREATE OR REPLACE FUNCTION pgrekey.list_referring_columns(partition oid)
RETURNS TABLE (key_oid oid, child_column name, child_type text, parent_column name, parent_type text, comparison text)
LANGUAGE plpgsql STABLE ROWS 4 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY
    SELECT pg_constraint.oid, child.attname, format_type(child.atttypid, child.atttypmod),
        parent.attname, format_type(parent.atttypid, parent.atttypmod),
        format('referred.%I OPERATOR(%s.%s) referring.%I', parent.attname, oprnamespace::regnamespace, oprname, child.attname)
    FROM pg_constraint, unnest(conkey, confkey, conpfeqop) AS pair (child_number, parent_number, operator_oid), pg_operator,
        pg_attribute AS child, pg_attribute AS parent
    WHERE contype = 'f' AND conparentid = 0
        AND confrelid = ANY (partition || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(partition)))
        AND (child.attrelid, child.attnum, parent.attrelid, parent.attnum) = (conrelid, child_number, confrelid, parent_number)
        AND pg_operator.oid = operator_oid;
END $$;

-- Raises if an owned row still refers to a departed one, by a foreign key without the changed columns.
CREATE OR REPLACE FUNCTION pgrekey.check_remaining_referrers(relations oid[], row_texts text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    foreign_key record;
    is_owned text;
    has_referrer boolean;
BEGIN
    FOR foreign_key IN
        SELECT parent, child, conname, condition, pgrekey.find_table_function('describe_rows_', child) AS description
        FROM (SELECT DISTINCT unnest(relations)) AS departed (parent),
            LATERAL (SELECT key_oid, string_agg(comparison, ' AND ') AS condition
                     FROM pgrekey.list_referring_columns(parent) GROUP BY key_oid) AS keys
            JOIN pg_constraint ON pg_constraint.oid = key_oid,
            LATERAL (SELECT conrelid::regclass UNION SELECT relid FROM pg_partition_tree(conrelid)) AS tables (child)
        WHERE (SELECT relkind FROM pg_class WHERE oid = child) = 'r'
    LOOP
        is_owned := 'true';
        IF foreign_key.description IS NOT NULL THEN
            EXECUTE format('SELECT ownership_sql FROM %s()', foreign_key.description) INTO is_owned;
        END IF;
        EXECUTE format('SELECT EXISTS (SELECT FROM %s AS referred, %s AS pgrekey_other, LATERAL (SELECT pgrekey_other.*) AS referring
                                       WHERE %s AND %s)',
                       pgrekey.format_moved_rows(foreign_key.parent), foreign_key.child, foreign_key.condition, is_owned)
            INTO has_referrer USING relations, row_texts;
        IF has_referrer THEN
            RAISE EXCEPTION 'the write would leave a row on the wrong shard: the rows of table % that refer to it by "%" cannot follow it',
                foreign_key.child, foreign_key.conname USING ERRCODE = 'feature_not_supported',
                HINT = 'Give the foreign key the columns of the shard key and ON UPDATE CASCADE.';
        END IF;
    END LOOP;
END $$;

-- Returns each departed row as a sqlroute.MovedRow. The rows have columns that the client may not read, so it must be a statement of its own.
CREATE OR REPLACE FUNCTION pgrekey.end_departures() RETURNS SETOF json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off
SET jit = off SET xmloption = content SET array_nulls = on AS $$
BEGIN
    DELETE FROM pgrekey.authorized_row_move
    WHERE transaction_id = pg_current_xact_id() AND is_departing AND current_query() = 'SELECT pgrekey.end_departures()';
    PERFORM pgrekey.require_authorization(FOUND);
    -- No router buffers more (maxBufferedResultBytes). The lengths are stored, so this refusal reads no row's text.
    PERFORM FROM pgrekey.departed_row WHERE transaction_id = pg_current_xact_id() HAVING sum(octet_length(row_text)) > 64 << 20;
    IF FOUND THEN
        RAISE program_limit_exceeded USING MESSAGE = 'the text of the departed rows exceeds 64 MiB';
    END IF;
    PERFORM set_config('pgrekey.row_move_xid', '', true), pgrekey.emit_marker('pgrekey_row_move', ''),
        pgrekey.check_remaining_referrers(array_agg(relation), array_agg(row_text))
    FROM pgrekey.departed_row WHERE transaction_id = pg_current_xact_id();
    RETURN QUERY DELETE FROM pgrekey.departed_row WHERE transaction_id = pg_current_xact_id()
        RETURNING json_build_object('table', parse_ident(relation::regclass::text), 'keyspace_ids', keyspace_ids, 'text', row_text);
END $$;

-- Returns one statement that inserts the moved rows of selected, at whose end PostgreSQL checks their foreign keys.
CREATE OR REPLACE FUNCTION pgrekey.format_arrivals(selected oid[]) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT concat('WITH ' || string_agg(format(
            'stored_%s AS (INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM %s AS expanded)',
            relation, relation::regclass, column_list, pgrekey.format_moved_rows(relation)), ', '), ' SELECT')
        FROM unnest(selected) AS relation, LATERAL (
            SELECT string_agg(quote_ident(attname), ', ') AS column_list FROM pg_attribute
            WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '') AS stored);
END $$;

CREATE OR REPLACE FUNCTION pgrekey.end_trigger_suppression() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('session_replication_role', 'origin', true), set_config('pgrekey.stores_moved_rows', '', true);
END $$;

CREATE OR REPLACE FUNCTION pgrekey.run_arrivals(suppressed_sql text, plain_sql text, relations oid[], row_texts text[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
BEGIN
    EXECUTE suppressed_sql USING relations, row_texts;
    PERFORM pgrekey.end_trigger_suppression();
    EXECUTE plain_sql USING relations, row_texts;
END $$;

-- Checks and locks what the rows of selected refer to, in place of the triggers of their foreign keys.
CREATE OR REPLACE FUNCTION pgrekey.check_referred_rows(selected oid[], relations oid[], row_texts text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    foreign_key record;
    is_violated boolean;
BEGIN
    FOR foreign_key IN
        SELECT conname, conrelid, confrelid, confmatchtype, condeferrable, nspname, relname, pairs.*
        FROM pg_constraint AS own JOIN pg_class ON pg_class.oid = conrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace, LATERAL (
            SELECT string_agg(format('referring.%I', child.attname), ', ') AS column_list,
                string_agg(format('referred.%I OPERATOR(%s.%s) referring.%I',
                                  parent.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND ') AS condition
            FROM unnest(conkey, confkey, conpfeqop) AS pair (child_number, parent_number, operator_oid)
                JOIN pg_operator ON pg_operator.oid = operator_oid
                JOIN pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, child_number)
                JOIN pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number)) AS pairs
        WHERE contype = 'f' AND conrelid = ANY (selected)
            -- A key to a partitioned table has a copy for each partition.
            AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = own.conparentid AND conrelid = own.conrelid)
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s AS referring
                                       WHERE %s(%s) AND NOT EXISTS (SELECT FROM %s AS referred WHERE %s FOR KEY SHARE))',
            pgrekey.format_moved_rows(foreign_key.conrelid),
            CASE foreign_key.confmatchtype WHEN 'f' THEN '0 < num_nonnulls' ELSE '0 = num_nulls' END,
            foreign_key.column_list, foreign_key.confrelid::regclass, foreign_key.condition) INTO is_violated USING relations, row_texts;
        IF is_violated AND foreign_key.condeferrable THEN
            RAISE EXCEPTION 'foreign key "%" is violated, and cannot be deferred for a moved row of table "%", which has an INSERT trigger',
                foreign_key.conname, foreign_key.relname USING ERRCODE = 'feature_not_supported', HINT = 'Write the referenced row first.';
        ELSIF is_violated THEN
            RAISE EXCEPTION 'insert or update on table "%" violates foreign key constraint "%"', foreign_key.relname, foreign_key.conname
                USING ERRCODE = 'foreign_key_violation', SCHEMA = foreign_key.nspname, TABLE = foreign_key.relname,
                    CONSTRAINT = foreign_key.conname;
        END IF;
    END LOOP;
END $$;

-- Returns the arguments of run_arrivals. If client could not run that, the function does so itself and returns a null plain_sql.
CREATE OR REPLACE FUNCTION pgrekey.begin_arrivals(moved_rows json, client name,
    OUT suppressed_sql text, OUT plain_sql text, OUT relations oid[], OUT row_texts text[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- The relations that have a trigger or rule for INSERT.
    suppressed oid[];
    obstacle regclass;
    parking record;
BEGIN
    DELETE FROM pgrekey.authorized_row_move WHERE transaction_id = pg_current_xact_id() AND NOT is_departing;
    PERFORM pgrekey.require_authorization(FOUND);
    SELECT array_agg(format('%I.%I', VARIADIC "table")::regclass::oid), array_agg("text") INTO relations, row_texts
    FROM json_to_recordset(moved_rows) AS ("table" text[], "text" text);
    suppressed := ARRAY(SELECT unnest(relations) INTERSECT (
        SELECT tgrelid FROM pg_trigger WHERE tgtype & 4 <> 0 AND NOT tgisinternal AND tgenabled <> 'D' AND tgname !~ '^[!~]?pgrekey_'
        UNION SELECT ev_class FROM pg_rewrite WHERE ev_type = '3'));
    SELECT relation INTO obstacle FROM unnest(suppressed) AS relation
    WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = '!pgrekey_check_row_moved' AND tgenabled = 'R');
    IF FOUND THEN
        RAISE EXCEPTION 'the router cannot move a row of table %, whose triggers or rules were changed without a router', obstacle
            USING ERRCODE = 'feature_not_supported', HINT = 'Create them again through a router.';
    END IF;
    -- One call for each table is faster than the trigger for each row.
    FOR parking IN SELECT pgrekey.find_table_function('park_conflicts_', relation) AS function, array_agg(row_text) AS texts
                   FROM unnest(relations, row_texts) AS listed (relation, row_text) GROUP BY relation HAVING count(*) > 1 LOOP
        CONTINUE WHEN parking.function IS NULL;
        EXECUTE format('SELECT %s(NULL, $1)', parking.function) USING parking.texts;
    END LOOP;
    INSERT INTO pgrekey.departed_row SELECT pg_current_xact_id(), relation, NULL, row_text
    FROM unnest(relations, row_texts) AS listed (relation, row_text) WHERE relation = ANY (suppressed);
    IF FOUND THEN
        PERFORM set_config('session_replication_role', 'replica', true), set_config('pgrekey.stores_moved_rows', 'on', true);
    END IF;
    suppressed_sql := pgrekey.format_arrivals(suppressed);
    plain_sql := pgrekey.format_arrivals(ARRAY(SELECT unnest(relations) EXCEPT SELECT unnest(suppressed)));
    IF EXISTS (SELECT FROM pg_class WHERE oid = ANY (relations) AND (
        relrowsecurity OR NOT has_table_privilege(client, oid, 'INSERT') OR NOT has_schema_privilege(client, relnamespace, 'USAGE')))
    THEN
        PERFORM pgrekey.run_arrivals(suppressed_sql, plain_sql, relations, row_texts);
        plain_sql := NULL;
    END IF;
END $$;

-- Checks the foreign keys of the rows that begin_arrivals has recorded, whose triggers were suppressed.
CREATE OR REPLACE FUNCTION pgrekey.end_arrivals() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pgrekey.check_referred_rows(array_agg(DISTINCT relation), array_agg(relation), array_agg(row_text))
    FROM pgrekey.departed_row WHERE transaction_id = pg_current_xact_id() AND keyspace_ids IS NULL HAVING count(*) > 0;
    DELETE FROM pgrekey.departed_row WHERE transaction_id = pg_current_xact_id() AND keyspace_ids IS NULL;
END $$;

-- Stores a JSON array of results of end_departures. It prefers the client's role and search_path, on which a check can depend.
CREATE OR REPLACE FUNCTION pgrekey.store_moved_rows(moved_rows json) RETURNS void
LANGUAGE plpgsql SET jit = off SET xmloption = content SET array_nulls = on AS $$
BEGIN
    PERFORM pgrekey.run_arrivals(suppressed_sql, plain_sql, relations, row_texts) FROM pgrekey.begin_arrivals(moved_rows, current_user);
    PERFORM pgrekey.end_arrivals();
END $$;
