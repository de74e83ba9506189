-- A unique index that lacks the new key, and a foreign key to a reference table, also see follower rows. Those lag:
-- their owner may have changed them already, even in the writer's own transaction. No writer waits for a stream. Instead:
--   1. A BEFORE trigger moves such a row to the applier's parked table, which has no constraints, and reports that.
--   2. Before the commit, the router asks the row's owner whether the conflict exists there.
--   3. If it does, the router undoes the statement, and repeats it with that row exempt from step 1.
--
-- Live and parked rows together still equal the position of the stream, so verification is unaffected. A row stays parked
-- only if its owner has changed it. That change waits for the writer's row lock and then finds the parked row, and no cut overtakes it.
--
-- The router sets these for one statement:
--   pgrekey.conflict_reports    a ReportLevel of follower.go
--   pgrekey.live_row_hashes     the results of find_owned_conflicts in earlier attempts
--   pgrekey.max_referrer_count  the limit of park_referring_rows

DROP FUNCTION IF EXISTS pgrekey.wait_for_streams, pgrekey.refresh_follower_rows, pgrekey.exclude_verification, pgrekey.evict_follower_rows,
    pgrekey.enable_trigger_filter, pgrekey.is_row_skipped;
DROP SEQUENCE IF EXISTS pgrekey.issued_ticket, pgrekey.confirmed_ticket, pgrekey.eviction_hold_deadline;

-- Makes the router repeat the statement with reports. WHEN OTHERS in an application's trigger does not catch this SQLSTATE.
CREATE OR REPLACE FUNCTION pgrekey.require_conflict_reports() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    message CONSTANT text := 'the write conflicts with a follower row of the move, which its owner may have changed already';
BEGIN
    IF coalesce(pg_catalog.current_setting('pgrekey.conflict_reports', true), '') = '' THEN
        PERFORM pgrekey.report_signal('pgrekey_follower_row', message, NULL, NULL);
        RAISE assert_failure USING MESSAGE = message, CONSTRAINT = 'pgrekey_follower_row';
    END IF;
END $$;

-- The result is equal on every shard and in every session.
CREATE OR REPLACE FUNCTION pgrekey.hash_identity(identity record) RETURNS bigint LANGUAGE plpgsql STABLE
SET DateStyle = ISO SET TimeZone = 'UTC' SET IntervalStyle = postgres SET extra_float_digits = 3 SET bytea_output = hex AS $$
BEGIN
    RETURN pg_catalog.hashtextextended(pg_catalog.concat(identity) COLLATE pg_catalog."C", 0);
END $$;

CREATE OR REPLACE FUNCTION pgrekey.list_live_row_hashes() RETURNS bigint[] LANGUAGE sql STABLE
RETURN coalesce(nullif(pg_catalog.current_setting('pgrekey.live_row_hashes', true), ''), '{}')::bigint[];

-- Returns the function that follower.go has generated for relation, or null.
CREATE OR REPLACE FUNCTION pgrekey.find_table_function(prefix text, relation regclass) RETURNS regproc
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT to_regproc('pgrekey.' || prefix || left(encode(sha256(convert_to(
        format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')), 'UTF8')), 'hex'), 16))
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = relation
$$;

-- Asks the router to call park_conflicts before the commit, because a later statement can change the owner's row.
CREATE OR REPLACE FUNCTION pgrekey.report_deferred_conflict(relation regclass, operation text, written_row anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('pgrekey.conflict_reports', true) <> '' THEN
        RAISE INFO '%', json_build_object('function', pgrekey.find_table_function('park_conflicts_', relation),
                                          'operation', operation, 'row', pgrekey.format_value(written_row)) USING ERRCODE = 'PR054';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.park_conflicts(reports json) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    report record;
BEGIN
    FOR report IN SELECT to_regproc(function) AS function, operation, array_agg("row") AS row_texts
                  FROM json_to_recordset(reports) AS (function text, operation text, "row" text) GROUP BY function, operation LOOP
        CONTINUE WHEN report.function IS NULL; -- The move has ended.
        EXECUTE format('SELECT %s($1, $2)', report.function) USING report.operation, report.row_texts;
    END LOOP;
END $$;

-- Step 1 for the rows of relation whose ctid query selects. The query calls them pgrekey_other, and its parameter is the written row.
-- The messages enclose a delete that no stream may carry.
CREATE OR REPLACE FUNCTION pgrekey.park_follower_rows(relation regclass, query text, max_count bigint,
                                                      written_relation regclass, operation text, written_row anyelement)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
    tuples tid[];
    parking_sql text;
    owner record;
    owners jsonb[];
    report jsonb;
    has_origin boolean;
    is_exposed boolean;
BEGIN
    PERFORM pgrekey.require_conflict_reports();
    query := format('SELECT ARRAY(%s LIMIT $2 FOR UPDATE OF pgrekey_other)', query);
    IF current_setting('transaction_isolation') = 'read committed' THEN
        EXECUTE query INTO tuples USING written_row, max_count;
    ELSE
        BEGIN
            EXECUTE query INTO tuples USING written_row, max_count;
        EXCEPTION WHEN serialization_failure THEN -- The stream has changed the row since the snapshot.
            RETURN;
        END;
    END IF;
    IF cardinality(tuples) = 0 THEN
        RETURN;
    END IF;
    EXECUTE format('SELECT parking_sql FROM %s()', pgrekey.find_table_function('describe_rows_', relation)) INTO parking_sql;
    PERFORM pgrekey.emit_marker('pgrekey_parking', 'begin');
    has_origin := pgrekey.acquire_parking_origin();
    FOR owner IN EXECUTE parking_sql USING tuples LOOP -- A notice could wait for the router, while other writers wait for the origin.
        owners := owners || jsonb_build_object('range', owner.range_index, 'current_id', owner.current_id);
    END LOOP;
    IF has_origin THEN
        PERFORM pgrekey.release_parking_origin();
    ELSE
        is_exposed := pgrekey.has_consumer(relation);
    END IF;
    FOREACH report IN ARRAY coalesce(owners, '{}') LOOP
        RAISE INFO '%', report || jsonb_build_object(
            'is_exposed', is_exposed, 'is_truncated', cardinality(tuples) = max_count,
            'function', pgrekey.find_table_function('find_conflicts_', written_relation),
            'operation', operation, 'row', pgrekey.format_value(written_row))
            USING ERRCODE = 'PR050';
    END LOOP;
    PERFORM pgrekey.emit_marker('pgrekey_parking', 'end');
END $$;

-- Returns, for each foreign key to relation and each sharded table or partition that has it, SQL about the rows that refer to the row $1.
-- referrers has FROM and WHERE clauses, is_owned is a condition on a referring row, and difference compares $1 with its new version $2.
CREATE OR REPLACE FUNCTION pgrekey.list_sharded_referrers(relation regclass)
RETURNS TABLE (child regclass, update_action "char", delete_action "char", is_deferrable boolean,
               referrers text, is_owned text, difference text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    description regproc;
BEGIN
    FOR child, update_action, delete_action, is_deferrable, referrers, difference, description IN
        SELECT leaf, confupdtype, confdeltype, condeferrable,
            format('FROM (SELECT ($1).*) AS referred, ONLY %s AS pgrekey_other, LATERAL (SELECT pgrekey_other.*) AS referring WHERE %s',
                   leaf, keys.condition),
            keys.key_difference, pgrekey.find_table_function('describe_rows_', leaf)
        FROM (SELECT key_oid, string_agg(comparison, ' AND ') AS condition,
                  string_agg(format('record_image_ne(ROW(($1).%I), ROW(($2).%1$I))', parent_column), ' OR ') AS key_difference
              FROM pgrekey.list_referring_columns(relation) GROUP BY key_oid) AS keys
            JOIN pg_constraint ON pg_constraint.oid = key_oid,
            LATERAL (SELECT conrelid::regclass UNION SELECT relid FROM pg_partition_tree(conrelid)) AS tables (leaf)
    LOOP
        CONTINUE WHEN description IS NULL;
        EXECUTE format('SELECT ownership_sql FROM %s()', description) INTO is_owned;
        RETURN NEXT;
    END LOOP;
END $$;

-- Step 1 for the update or delete of a row of a reference table. The owners of the referring rows run the key's action or check.
-- Before a check that will probably fail, it parks no row or a limited number, which the router raises if no owner has a referring row.
CREATE OR REPLACE FUNCTION pgrekey.park_referring_rows(relation regclass, operation text, old_row anyelement, new_row anyelement,
                                                       is_deferred boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    foreign_key record;
    max_count bigint;
    is_changed boolean;
    has_live_row boolean;
BEGIN
    FOR foreign_key IN SELECT *, CASE operation WHEN 'UPDATE' THEN update_action ELSE delete_action END AS action
                       FROM pgrekey.list_sharded_referrers(relation) WHERE (SELECT assigned <> readable FROM pgrekey.shard_state) LOOP
        IF is_deferred THEN
            CONTINUE WHEN foreign_key.action <> 'a' OR NOT foreign_key.is_deferrable;
        ELSIF operation = 'UPDATE' THEN
            EXECUTE 'SELECT ' || foreign_key.difference INTO is_changed USING old_row, new_row;
            CONTINUE WHEN NOT is_changed;
        END IF;
        max_count := NULL;
        IF foreign_key.action IN ('a', 'r') THEN
            max_count := nullif(current_setting('pgrekey.max_referrer_count', true), '');
            has_live_row := pgrekey.hash_identity(old_row) = ANY (pgrekey.list_live_row_hashes());
            IF NOT has_live_row THEN
                EXECUTE format('SELECT bool_or(is_owned) FROM (SELECT %s AS is_owned %s LIMIT $2) AS sample',
                               foreign_key.is_owned, foreign_key.referrers) INTO has_live_row USING old_row, max_count;
            END IF;
            -- Until the commit, the stream can deliver more referring rows. In that last call, a report proves a violation.
            IF foreign_key.is_deferrable AND (has_live_row OR NOT is_deferred AND foreign_key.action = 'a') THEN
                PERFORM pgrekey.report_deferred_conflict(relation, operation, old_row);
            END IF;
            CONTINUE WHEN has_live_row IS NOT FALSE; -- It is null without referring rows.
        END IF;
        PERFORM pgrekey.park_follower_rows(foreign_key.child,
            format('SELECT pgrekey_other.ctid %s AND NOT %s', foreign_key.referrers, foreign_key.is_owned),
            max_count, relation, operation, old_row);
    END LOOP;
END $$;

-- Step 2 for a reference table. Returns the hash of old_row if an owned row refers to it by a foreign key that has no action for operation.
CREATE OR REPLACE FUNCTION pgrekey.find_owned_referrers(relation regclass, operation text, old_row anyelement) RETURNS bigint[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    foreign_key record;
    has_rows boolean;
BEGIN
    FOR foreign_key IN SELECT * FROM pgrekey.list_sharded_referrers(relation)
                       WHERE CASE operation WHEN 'UPDATE' THEN update_action ELSE delete_action END IN ('a', 'r') LOOP
        EXECUTE format('SELECT EXISTS (SELECT %s AND %s)', foreign_key.referrers, foreign_key.is_owned) INTO has_rows USING old_row;
        IF has_rows THEN
            RETURN ARRAY[pgrekey.hash_identity(old_row)];
        END IF;
    END LOOP;
    RETURN '{}';
END $$;

-- Step 2 for a JSON array of reports. Returns a JSON array with the hash of each row that conflicts here,
-- or null if the shard is not the owner. An error would abort the client's transaction. STABLE, so that it uses one snapshot.
CREATE OR REPLACE FUNCTION pgrekey.find_owned_conflicts(router_epoch bigint, reports json) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    report record;
    hashes bigint[] := '{}';
    added_hashes bigint[];
BEGIN
    FOR report IN SELECT * FROM json_to_recordset(reports) AS (range integer, function regproc, operation text, "row" text) LOOP
        PERFORM pgrekey.assert_readable(router_epoch, report.range, NULL);
        EXECUTE format('SELECT %s($1, $2)', report.function) INTO added_hashes USING report.operation, report."row";
        hashes := hashes || added_hashes;
    END LOOP;
    PERFORM pgrekey.assert_postmaster_alive();
    RETURN to_json(hashes);
EXCEPTION WHEN SQLSTATE 'PR001' THEN
    RETURN NULL;
END $$;
