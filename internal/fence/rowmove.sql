-- An UPDATE that gives a row the key of another shard is a DELETE here and an INSERT there.

-- Raises unless a DELETE and an INSERT of relation do nothing that an UPDATE would not, and the reverse.
CREATE FUNCTION pgrekey.check_movable(relation regclass) RETURNS void LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    obstacle text;
BEGIN
    SELECT CASE WHEN relhasrules THEN 'rules' WHEN row_security_active(oid) THEN 'row-level security' ELSE 'triggers' END INTO obstacle
    FROM pg_class WHERE (oid = relation OR oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(relation))))
        AND (relhasrules OR row_security_active(oid)
             OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND NOT tgisinternal AND tgenabled <> 'D' AND tgname !~ '^~?pgrekey_'));
    IF FOUND THEN
        RAISE EXCEPTION 'the write would leave a row on the wrong shard, and the router cannot move rows of table %, which has %', relation, obstacle
            USING ERRCODE = 'feature_not_supported', HINT = 'Delete the row and insert it with its new key, in one transaction.';
    END IF;
END $$;

-- The text of a value, exact and in a form that the router can compute a key from. format calls the type's
-- output function. A cast to text is a different function for bpchar, which it trims, and for any type that has a user's cast.
CREATE FUNCTION pgrekey.format_value(value anyelement) RETURNS text LANGUAGE sql STABLE STRICT
SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 SET bytea_output = hex AS $$ SELECT pg_catalog.format('%s', value) $$;

-- The output function of xml omits the XML declaration.
CREATE FUNCTION pgrekey.format_value(value xml) RETURNS text LANGUAGE sql STABLE STRICT RETURN value::text;

-- Converts value to the type of target by an assignment cast, which raises where an explicit cast truncates. target has no type modifier.
CREATE FUNCTION pgrekey.assign_value(target anyelement, value anycompatible) RETURNS anyelement LANGUAGE plpgsql AS $$
BEGIN
    target := value;
    RETURN target;
END $$;

-- The text that value_text has after the modifier of type_name has padded or rounded it.
CREATE FUNCTION pgrekey.normalize_value(value_text text, type_name text, OUT normalized text) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.format('SELECT pgrekey.format_value(%L::%s)', value_text, type_name) INTO normalized;
END $$;

-- Runs in the RETURNING list of the DELETE of old_row, so before any foreign key action. It deletes the rows that
-- refer to old_row, and returns all of them as the UPDATE would have left them: an array of {depth, table, values, old}.
-- assignments has the text of the columns that the UPDATE sets. partition is the tableoid of old_row.
CREATE FUNCTION pgrekey.collect_moved_rows(old_row anyelement, partition oid, assignments jsonb, depth integer DEFAULT 0) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    relation regclass := (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = pg_catalog.pg_typeof(old_row));
    old_values jsonb;
    collected jsonb;
    referring record;
    has_rows boolean;
    descendants jsonb;
BEGIN
    EXECUTE (SELECT format('SELECT pg_catalog.jsonb_object($2, ARRAY[%s])', string_agg(format('pgrekey.format_value(($1).%I)', attname), ',' ORDER BY attnum))
             FROM pg_catalog.pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
        INTO old_values USING old_row, ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
                                             WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum);
    collected := jsonb_build_array(jsonb_build_object('depth', depth, 'values', old_values || assignments,
        'old', jsonb_build_object('values', old_values, 'partition', (SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""'))
            FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = partition)),
        'table',
        (SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class WHERE oid = relation)));
    FOR referring IN
        SELECT conname, conrelid::regclass AS child, confupdtype, condeferrable, conrelid = confrelid AS is_recursive,
            string_agg(format('($1).%I OPERATOR(%s.%s) referring.%I', parent_column.attname, oprnamespace::regnamespace, oprname, child_column.attname), ' AND ') AS condition,
            -- The arguments of jsonb_build_object for the assignments of the cascade. The two columns can have different types.
            string_agg(format('%L, pgrekey.format_value(pgrekey.assign_value(referring.%1$I, %L::%s))', child_column.attname, assignments ->> parent_column.attname, parent_type), ', ')
                FILTER (WHERE CASE WHEN assignments ? parent_column.attname THEN
                    pgrekey.normalize_value(assignments ->> parent_column.attname, parent_type) IS DISTINCT FROM old_values ->> parent_column.attname END) AS changes
        FROM pg_catalog.pg_constraint, unnest(conkey, confkey, conpfeqop) AS pair (child_number, parent_number, operator_oid), pg_catalog.pg_operator,
            pg_catalog.pg_attribute AS child_column, pg_catalog.pg_attribute AS parent_column,
            pg_catalog.format_type(parent_column.atttypid, parent_column.atttypmod) AS parent_type
        WHERE contype = 'f' AND conparentid = 0 AND (confrelid = partition OR confrelid IN (SELECT relid FROM pg_catalog.pg_partition_ancestors(partition)))
            AND (child_column.attrelid, child_column.attnum, parent_column.attrelid, parent_column.attnum) = (conrelid, child_number, confrelid, parent_number)
            AND pg_operator.oid = operator_oid
        GROUP BY conname, conrelid, confrelid, confupdtype, condeferrable
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s AS referring WHERE %s)', referring.child, referring.condition) INTO has_rows USING old_row;
        CONTINUE WHEN NOT has_rows AND NOT pg_catalog.row_security_active(referring.child);
        PERFORM pgrekey.check_movable(referring.child);
        IF referring.changes IS NOT NULL AND (referring.confupdtype = 'r' OR referring.confupdtype = 'a' AND NOT referring.condeferrable) THEN
            RAISE EXCEPTION 'update or delete on table % violates foreign key constraint "%" on table %', relation, referring.conname, referring.child
                USING ERRCODE = 'foreign_key_violation', CONSTRAINT = referring.conname;
        ELSIF referring.changes IS NULL OR referring.confupdtype <> 'c' OR referring.is_recursive THEN
            RAISE EXCEPTION 'the write would leave a row on the wrong shard, and the rows of table % that refer to it by "%" cannot follow it', referring.child, referring.conname
                USING ERRCODE = 'feature_not_supported', HINT = 'Only a foreign key of another table that includes the shard key and has ON UPDATE CASCADE can follow.';
        END IF;
        EXECUTE format('WITH removed AS (DELETE FROM %s AS referring WHERE %s
                                         RETURNING pgrekey.collect_moved_rows(referring.*, referring.tableoid, pg_catalog.jsonb_build_object(%s), $2) AS moved)
                        SELECT jsonb_agg(element) FROM removed, jsonb_array_elements(moved) AS element', referring.child, referring.condition, referring.changes)
            INTO descendants USING old_row, depth + 1;
        collected := collected || coalesce(descendants, '[]');
    END LOOP;
    RETURN collected;
END $$;

-- The time, in Unix milliseconds, until which a verification may delay row moves, or 0 once one has passed it.
CREATE SEQUENCE pgrekey.eviction_hold_deadline MINVALUE 0;

-- Precedes the DELETE while both layouts own ranges. Verification holds the lock, object -8 of the fence's lock class, from before this
-- shard's snapshot until the followers have theirs. It would otherwise find the row here, and miss the follower row that was evicted.
-- Its slots wait for every open transaction, perhaps for the caller's. So after the deadline the caller continues, and the verification
-- is repeated. setval assigns a transaction ID, which makes the next slot wait for the caller although that lacks the lock.
CREATE FUNCTION pgrekey.exclude_verification() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_try_advisory_xact_lock_shared(1380339267, -8) THEN
        RETURN;
    ELSIF extract(epoch FROM clock_timestamp()) * 1000 < (SELECT last_value FROM pgrekey.eviction_hold_deadline) THEN
        RAISE EXCEPTION 'a verification is taking its snapshots' USING ERRCODE = 'PR002';
    END IF;
    PERFORM setval('pgrekey.eviction_hold_deadline', 0);
END $$;

-- A row that moves to the other layout can find its own follower row in a unique index that lacks the new key. The stream
-- deletes that only after this transaction has committed, so the transaction deletes it first. The owner ignores
-- the change, and the stream's delete then finds nothing. The refresh leaves no earlier change of the row in the stream.
CREATE FUNCTION pgrekey.evict_follower_rows(old_rows jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    old_row jsonb;
    eviction regproc;
    is_refreshed boolean := false;
BEGIN
    FOR old_row IN SELECT pg_catalog.jsonb_array_elements(old_rows) FROM pgrekey.shard_state WHERE assigned <> readable LOOP
        eviction := pg_catalog.to_regproc('pgrekey.evict_row_' || left(encode(sha256(convert_to(old_row ->> 'partition', 'UTF8')), 'hex'), 16));
        CONTINUE WHEN eviction IS NULL;
        IF NOT is_refreshed THEN
            PERFORM pgrekey.refresh_follower_rows();
            is_refreshed := true;
        END IF;
        EXECUTE format('SELECT %s($1)', eviction) USING old_row -> 'values';
    END LOOP;
END $$;

-- Two shards commit a row move at different moments, and a statement takes their snapshots at different moments.
-- It would then see the row twice or not at all. So both shards record the same random tag, and the router
-- repeats a statement for which two of its shards report different XORs of the tags that they share.
-- A cut during a statement or a row move adds two cases. The row can arrive on the shard that it has left, which is then
-- its own peer. Or it arrives on a shard that the statement's older map ruled out, which the row move's map epoch reveals.
CREATE TABLE pgrekey.row_move (peer text NOT NULL, tag bigint NOT NULL, epoch bigint NOT NULL) WITH (vacuum_truncate = false);
GRANT SELECT ON pgrekey.row_move TO PUBLIC;

-- Merges the rows that no other transaction has locked, which keeps about one for each peer.
CREATE FUNCTION pgrekey.record_row_move(peer_shard text, added_tag bigint, added_epoch bigint) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    WITH merged AS (DELETE FROM pgrekey.row_move
                    WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgrekey.row_move WHERE peer = peer_shard FOR UPDATE SKIP LOCKED)) RETURNING tag, epoch)
    INSERT INTO pgrekey.row_move SELECT peer_shard, coalesce(bit_xor(tag), 0) # added_tag, greatest(max(epoch), added_epoch) FROM merged
$$;

-- Returns true. Unless the shard has never had a row move, it sends "PEER TAG@EPOCH ..." of the caller's snapshot with
-- report_sqlstate. It refuses while a row move is prepared here, whose peer may have passed the row on in a cut.
-- With a null report_sqlstate it refuses instead of reporting, for a write that commits before the router can read a report.
CREATE FUNCTION pgrekey.report_row_moves(report_sqlstate text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    is_in_doubt boolean;
    has_moves boolean;
BEGIN
    SELECT EXISTS (SELECT FROM pg_catalog.pg_prepared_xact() WHERE gid LIKE 'pgrekey:%:row_move'), EXISTS (SELECT FROM pgrekey.row_move) INTO is_in_doubt, has_moves;
    IF is_in_doubt OR has_moves AND report_sqlstate IS NULL THEN
        RAISE EXCEPTION 'rows are moving between shards' USING ERRCODE = 'PR002';
    ELSIF has_moves THEN
        RAISE INFO '%', (SELECT string_agg(entry, ' ')
                         FROM (SELECT peer || ' ' || bit_xor(tag) || '@' || max(epoch) AS entry FROM pgrekey.row_move GROUP BY peer) AS entries)
            USING ERRCODE = report_sqlstate;
    END IF;
    RETURN true;
END $$;
