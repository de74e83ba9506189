-- How the other shards store the leader's reports of reference.sql. They do so with the client's privileges, because a client can forge a report.
--
-- The leader has run the triggers and rules, and has checked the constraints between reference tables. So a copy suppresses them.
-- That also suppresses the foreign keys of sharded tables, and triggers that use such tables, of which each shard has other rows.
-- If those matter, a copy runs all triggers, and copy_reference_row discards their effects on reference tables.

-- The first BEFORE trigger. A copy's statement has the leader's final values, but a trigger can read a field of NEW before
-- it is assigned. So the leader reports its incoming row, and a copy restores the columns that the router lists from that row.
CREATE OR REPLACE FUNCTION pgrekey.transfer_incoming_row() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    column_names CONSTANT pg_catalog.jsonb :=
        pg_catalog.current_setting('pgrekey.reference_restored_columns')::pg_catalog.jsonb -> (TG_TABLE_SCHEMA || '.' || TG_TABLE_NAME);
BEGIN
    IF pg_catalog.current_setting('pgrekey.reference_role') = 'leader' THEN
        RAISE INFO '%', pg_catalog.json_build_object('incoming_row', pgrekey.format_value(NEW), 'trigger_depth', pg_catalog.pg_trigger_depth() - 1)
            USING ERRCODE = 'PR038';
    ELSIF column_names IS NOT NULL AND pg_catalog.pg_trigger_depth() = pgrekey.get_reference_write_depth() + 1
        AND pg_catalog.current_setting('pgrekey.reference_operation') = TG_OP || TG_RELID::text THEN
        IF pg_catalog.current_setting('pgrekey.reference_incoming_row') = '' THEN
            RAISE EXCEPTION 'the first shard has not reported the incoming row of reference table %', TG_RELID::regclass
                USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction. If the error persists, enable the triggers of pgrekey.';
        END IF;
        EXECUTE (SELECT pg_catalog.format('SELECT %s FROM (SELECT $2::%s AS incoming OFFSET 0) AS parsed', pg_catalog.string_agg(pg_catalog.format(
                     CASE WHEN column_names ? name THEN '(incoming).%I' ELSE '($1).%I' END, name), ',' ORDER BY ordinality), TG_RELID::regclass)
                 FROM pg_catalog.unnest(pgrekey.list_row_columns(TG_RELID)) WITH ORDINALITY AS listed (name))
            INTO NEW USING NEW, pg_catalog.current_setting('pgrekey.reference_incoming_row');
    END IF;
    RETURN NEW;
END $$;

-- Returns the pg_trigger_depth() of a copy's own statement. See nested_reference_write.
CREATE OR REPLACE FUNCTION pgrekey.get_reference_write_depth() RETURNS integer LANGUAGE sql STABLE AS $$
    SELECT coalesce(nullif(pg_catalog.current_setting('pgrekey.reference_write_depth', true), ''), '0')::integer
$$;

-- The last BEFORE trigger of a copy. It undoes what the application's triggers computed differently, and
-- skips the writes of triggers, rules and foreign keys to reference tables, which the leader has reported too.
CREATE OR REPLACE FUNCTION pgrekey.copy_reference_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.pg_trigger_depth() > pgrekey.get_reference_write_depth() + 1
        OR pg_catalog.current_setting('pgrekey.reference_operation') <> TG_OP || TG_RELID::text THEN
        RETURN NULL;
    ELSIF TG_OP = 'DELETE' THEN
        RETURN OLD;
    ELSIF pg_catalog.current_setting('pgrekey.reference_compared_columns') <> '' THEN
        PERFORM pgrekey.compare_reference_columns(TG_RELID, TG_TABLE_SCHEMA || '.' || TG_TABLE_NAME, pgrekey.format_value(NEW));
    END IF;
    EXECUTE pg_catalog.format('SELECT (stored).* FROM (SELECT $1::%s AS stored OFFSET 0) AS parsed', TG_RELID::regclass)
        INTO NEW USING pg_catalog.current_setting('pgrekey.reference_row');
    RETURN NEW;
END $$;

-- Refuses computed_row, the NEW of a copy's BEFORE triggers, if it differs from the leader's row in a column that they use for sharded rows.
CREATE OR REPLACE FUNCTION pgrekey.compare_reference_columns(relation regclass, table_name text, computed_row text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    column_names CONSTANT pg_catalog.name[] := ARRAY(
        SELECT pg_catalog.jsonb_array_elements_text(pg_catalog.current_setting('pgrekey.reference_compared_columns')::pg_catalog.jsonb -> table_name));
BEGIN
    IF pg_catalog.cardinality(column_names) = 0 THEN
        RETURN;
    ELSIF pgrekey.has_changed_column(relation, column_names, ARRAY[computed_row], ARRAY[pg_catalog.current_setting('pgrekey.reference_row')]) THEN
        RAISE EXCEPTION 'a BEFORE trigger of reference table % writes a sharded table and uses a value of NEW for that, which the other shards cannot repeat',
            relation USING ERRCODE = 'feature_not_supported', HINT = 'Write the sharded rows in an AFTER trigger FOR EACH ROW.';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.is_reference_table(relation regclass) RETURNS boolean LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_trigger WHERE tgname = '~pgrekey_copy_reference_row'
                       AND tgrelid = ANY (relation::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(relation))));
END $$;

-- Waits for a migration that has committed on the leader, and raises unless the columns are then those of the reports.
-- A deposed primary or a closed shard never gets that migration.
CREATE OR REPLACE FUNCTION pgrekey.check_reference_columns(changes json) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    change record;
BEGIN
    FOR change IN SELECT DISTINCT *, coalesce(pg_partition_root(relation), relation) AS root
                  FROM json_to_recordset(changes) AS (relation regclass, row_columns text[]) LOOP
        PERFORM pg_relation_size(change.root); -- Unlike LOCK TABLE, it needs no privilege on the whole table.
        IF pgrekey.list_row_columns(change.relation) <> change.row_columns THEN
            RAISE EXCEPTION 'the copies of reference table % have different columns', change.root USING ERRCODE = 'serialization_failure',
                HINT = 'The transaction had no effect. Retry it. If the error persists, make the definitions equal.';
        END IF;
    END LOOP;
END $$;

-- Reports whether an update of relation from one of old_rows to its element of new_rows changes one of column_names.
CREATE OR REPLACE FUNCTION pgrekey.has_changed_column(relation regclass, column_names name[], old_rows text[], new_rows text[],
                                                      OUT is_changed boolean) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.format(
        'SELECT EXISTS (SELECT FROM (SELECT old_text::%s AS old_row, new_text::%1$s AS new_row
                                     FROM ROWS FROM (pg_catalog.unnest($1), pg_catalog.unnest($2)) AS texts (old_text, new_text)
                                     WHERE old_text IS NOT NULL AND new_text IS NOT NULL OFFSET 0) AS parsed WHERE %s)', relation,
        (SELECT pg_catalog.string_agg(pg_catalog.format('pg_catalog.record_image_ne(ROW((old_row).%I), ROW((new_row).%1$I))', listed), ' OR ')
         FROM pg_catalog.unnest(column_names) AS listed)) INTO is_changed USING old_rows, new_rows;
END $$;

-- Returns, for each changed relation, whether it has anything to suppress, and whether that is impossible.
-- It is also impossible if an update changes one of guarded_columns: a sharded table refers to them, or only copy_reference_row can set them.
CREATE OR REPLACE FUNCTION pgrekey.describe_changed_relations(changes json)
RETURNS TABLE (changed regclass, old_rows text[], new_rows text[], has_code boolean, needs_triggers boolean, guarded_columns name[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    root regclass;
    has_delete boolean;
    modes "char"[];
    referred_columns smallint[];
BEGIN
    FOR changed, root, old_rows, new_rows, has_delete IN
        SELECT relation, coalesce(pg_partition_root(relation), relation), array_agg(old_row), array_agg(new_row), bool_or(new_row IS NULL)
        FROM json_to_recordset(changes) AS (relation regclass, old_row text, new_row text) GROUP BY relation
    LOOP
        modes := ARRAY(
            SELECT tgenabled FROM pg_trigger WHERE tgrelid IN (changed, root) AND tgname !~ '^[!~]?pgrekey_'
                AND (tgconstraint = 0 OR pgrekey.is_reference_table((SELECT conrelid FROM pg_constraint WHERE oid = tgconstraint)))
            UNION SELECT ev_enabled FROM pg_rewrite WHERE ev_class IN (changed, root));
        referred_columns := ARRAY(SELECT unnest(confkey) FROM pg_constraint WHERE confrelid = changed AND NOT pgrekey.is_reference_table(conrelid));
        has_code := 'O' = ANY (modes);
        needs_triggers := modes && '{A,R}' OR has_delete AND referred_columns <> '{}' OR NOT pgrekey.is_reference_table(changed);
        SELECT array_agg(attname) INTO guarded_columns FROM pg_attribute WHERE attrelid = changed AND attnum > 0 AND NOT attisdropped
            AND (attnum = ANY (referred_columns) OR attidentity = 'a' OR attgenerated = '' AND NOT has_column_privilege(root, attname, 'UPDATE'));
        RETURN NEXT;
    END LOOP;
END $$;

-- Follows authorize_row_move. end_trigger_suppression undoes it.
CREATE OR REPLACE FUNCTION pgrekey.begin_trigger_suppression(is_suppressed boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM pgrekey.authorized_row_move WHERE transaction_id = pg_current_xact_id() AND NOT is_departing;
    PERFORM pgrekey.require_authorization(FOUND);
    PERFORM set_config('session_replication_role', 'replica', true) WHERE is_suppressed;
END $$;

-- Returns the condition that the row pgrekey_stored of root is the row pgrekey_old of relation.
-- is_unique is false if it compares whole rows, because there is no key, or one that two rows can share during a statement.
CREATE OR REPLACE FUNCTION pgrekey.format_reference_selection(relation regclass, root regclass, key_columns text[],
                                                              OUT selection text, OUT is_unique boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SELECT string_agg(format('pgrekey_stored.%I OPERATOR(%s.=) (pgrekey_old).%1$I', attname, coalesce(
            (SELECT opcnamespace::regnamespace FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
             WHERE amname = 'btree' AND opcdefault AND opcintype IN (atttypid, typbasetype)), 'pg_catalog')), ' AND ')
    INTO selection FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = relation AND attname = ANY (key_columns)
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p' AND condeferrable);
    is_unique := selection IS NOT NULL;
    IF NOT is_unique THEN
        SELECT format('(tableoid, ctid) OPERATOR(pg_catalog.=) (
                           SELECT tableoid, ctid FROM %s WHERE ROW(%s)::pg_catalog.text
                               OPERATOR(pg_catalog.=) (SELECT ROW(%2$s)::pg_catalog.text FROM (SELECT ($1[1]::%s).*) AS parsed) LIMIT 1)', root,
            string_agg(format(CASE WHEN pgrekey.has_lossy_output(atttypid) THEN 'pgrekey.format_value(%I)' ELSE '%I' END, attname), ','), relation)
        INTO selection FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    END IF;
END $$;

-- Refuses an update that code has made, if only its unknown SET list can tell whether it has fired a trigger for UPDATE OF.
CREATE OR REPLACE FUNCTION pgrekey.check_column_triggers(relation regclass, old_row text, new_row text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    trigger_name name;
    column_names name[];
BEGIN
    FOR trigger_name, column_names IN
        SELECT tgname, array_agg(attname) FROM pg_trigger JOIN pg_attribute ON attrelid = tgrelid AND attnum = ANY (tgattr)
        WHERE tgrelid = relation AND tgenabled IN ('O', 'A') AND tgname !~ '^[!~]?pgrekey_' GROUP BY tgname
    LOOP
        IF NOT pgrekey.has_changed_column(relation, column_names, ARRAY[old_row], ARRAY[new_row]) THEN
            RAISE EXCEPTION 'a trigger, a rule or a foreign key can update reference table %, so the other shards cannot tell whether its trigger % has fired',
                relation, trigger_name
                USING ERRCODE = 'feature_not_supported', HINT = 'Replace UPDATE OF by a WHEN clause that compares OLD and NEW.';
        END IF;
    END LOOP;
END $$;

-- Returns the statement for a run of changes, which the setting pgrekey.reference_run has as a JSON array of [number, old row, new row, incoming row].
-- An UPDATE joins by inequalities. Without sequential scans, its only plan is then a loop over the run, in the leader's order.
CREATE OR REPLACE FUNCTION pgrekey.format_reference_run(operation text, root regclass, relation regclass, column_list text, selection text)
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    run CONSTANT text := $sql$pg_catalog.current_setting('pgrekey.reference_run')::pg_catalog.json$sql$;
    changes CONSTANT text := format('pg_catalog.json_array_elements(%s) AS pgrekey_changes (pgrekey_change)', run);
BEGIN
    IF selection LIKE '(tableoid, ctid)%' THEN
        selection := replace(selection, '($1[1]::', format('((%s -> 0 ->> 1)::', run));
    ELSIF operation = 'UPDATE' THEN
        selection := replace(selection, '.=) (pgrekey_old)', '.>=) (pgrekey_old)') || ' AND '
            || replace(selection, '.=) (pgrekey_old)', '.<=) (pgrekey_old)');
    END IF;
    RETURN format(CASE operation
        WHEN 'INSERT' THEN 'INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %3$s, %4$s'
        WHEN 'DELETE' THEN 'DELETE FROM %1$s AS pgrekey_stored USING %5$s WHERE %6$s'
        ELSE 'UPDATE %1$s AS pgrekey_stored SET (%2$s) = (SELECT %2$s FROM %4$s) FROM %5$s WHERE %6$s' END,
        root, column_list, changes, format('CAST(pgrekey.select_reference_row(pgrekey_change) AS %s) AS parsed', relation),
        format('(SELECT pgrekey_change, (pgrekey_change ->> 1)::%s AS pgrekey_old FROM %s OFFSET 0) AS earlier', relation, changes), selection);
END $$;

DROP FUNCTION IF EXISTS pgrekey.list_reference_statements(json), pgrekey.list_reference_statements(json, jsonb);

-- Returns the statements that store changes, with the parameters old_rows and new_row. Consecutive deletes of one table
-- are one statement, so that a foreign key between its rows is checked after all of them.
-- An update sets only the leader's columns if assigned_columns has them, so that it fires the same triggers for UPDATE OF.
-- With is_merged, consecutive changes of one kind are a statement of format_reference_run, and new_text is its run.
CREATE OR REPLACE FUNCTION pgrekey.list_reference_statements(changes json, assigned_columns jsonb, is_merged boolean DEFAULT false)
RETURNS TABLE (root regclass, operation text, statement text, old_rows text[], new_text text, row_count bigint, is_partition_move boolean,
               incoming_text text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    change record;
    -- root and the next five variables describe this relation.
    described_relation regclass;
    set_list jsonb;
    stored_columns text;
    settable_columns text;
    selection text;
    is_unique boolean;
    run json[];
BEGIN
    FOR change IN SELECT *, lead(relation) OVER next AS next_relation, lead(old_row) OVER next AS next_old_row, lead(new_row) OVER next AS next_new_row
                  FROM ROWS FROM (json_to_recordset(changes) AS (relation regclass, key_columns text[], old_row text, new_row text, incoming_row text))
                      WITH ORDINALITY WINDOW next AS (ORDER BY ordinality) ORDER BY ordinality LOOP
        IF described_relation IS DISTINCT FROM change.relation THEN
            described_relation := change.relation;
            root := coalesce(pg_partition_root(change.relation), change.relation);
            SELECT assigned_columns -> format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) INTO set_list
            FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = root;
            SELECT string_agg(quote_ident(attname), ',' ORDER BY attnum), coalesce( -- copy_reference_row sets the other columns.
                string_agg(quote_ident(attname), ',' ORDER BY attnum) FILTER (WHERE attidentity <> 'a' AND set_list ? attname),
                string_agg(quote_ident(attname), ',' ORDER BY attnum)
                    FILTER (WHERE attidentity <> 'a' AND has_column_privilege(root, attname, 'UPDATE')))
            INTO stored_columns, settable_columns
            FROM pg_attribute WHERE attrelid = change.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
            SELECT * INTO selection, is_unique FROM pgrekey.format_reference_selection(change.relation, root, change.key_columns);
        END IF;
        -- An update across partitions is reported as a delete and an insert, but the leader has run ON UPDATE actions for it.
        is_partition_move := change.new_row IS NULL AND change.next_old_row IS NULL AND change.next_relation <> change.relation
            AND pg_partition_root(change.next_relation) = root;
        IF is_partition_move AND EXISTS (SELECT FROM pg_constraint WHERE confrelid = change.relation AND confdeltype IN ('c', 'n', 'd')) THEN
            RAISE EXCEPTION 'a row of reference table % cannot move to another partition, because the other shards would run the ON DELETE action of a foreign key', root
                USING ERRCODE = 'feature_not_supported', HINT = 'Insert the new row, update the rows that refer to the old one, and delete that.';
        END IF;
        old_rows := array_append(old_rows, change.old_row);
        operation := CASE WHEN change.old_row IS NULL THEN 'INSERT' WHEN change.new_row IS NULL THEN 'DELETE' ELSE 'UPDATE' END;
        IF operation = 'UPDATE' AND set_list = '[]' THEN
            PERFORM pgrekey.check_column_triggers(change.relation, change.old_row, change.new_row);
        END IF;
        IF is_merged THEN
            run := array_append(run, json_build_array(change.ordinality, change.old_row, change.new_row, change.incoming_row));
        END IF;
        CONTINUE WHEN change.next_relation = change.relation AND (is_merged OR operation = 'DELETE') AND (is_unique OR operation = 'INSERT')
            AND (change.old_row IS NULL, change.new_row IS NULL) = (change.next_old_row IS NULL, change.next_new_row IS NULL);
        statement := format(CASE operation
            WHEN 'INSERT' THEN 'INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM (SELECT ($2::%2$s).*) AS parsed'
            WHEN 'DELETE' THEN 'DELETE FROM %1$s AS pgrekey_stored USING (SELECT pg_catalog.unnest($1)::%2$s AS pgrekey_old) AS earlier WHERE %5$s'
            ELSE 'UPDATE %1$s AS pgrekey_stored SET (%4$s) = (SELECT %4$s FROM (SELECT ($2::%2$s).*) AS parsed)
                  FROM (SELECT $1[1]::%2$s AS pgrekey_old) AS earlier WHERE %5$s'
            END, root, change.relation, stored_columns, settable_columns, selection);
        new_text := change.new_row;
        incoming_text := change.incoming_row;
        IF is_merged THEN
            statement := pgrekey.format_reference_run(operation, root, change.relation,
                                                      CASE operation WHEN 'INSERT' THEN stored_columns ELSE settable_columns END, selection);
            new_text := to_json(run);
            run := NULL;
        END IF;
        operation := operation || change.relation::oid;
        row_count := cardinality(old_rows);
        RETURN NEXT;
        old_rows := NULL;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgrekey.refuse_unmatched_change(root regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF row_security_active(root) THEN
        RAISE EXCEPTION 'the other shards cannot repeat the write to reference table %, because its policies hide a changed row from the role', root
            USING ERRCODE = 'feature_not_supported', HINT = 'Let the role select the rows that it changes.';
    END IF;
    RAISE EXCEPTION 'the copies of reference table % differ: a change did not match exactly one row on another shard', root
        USING ERRCODE = 'data_corrupted', HINT = 'The transaction had no effect. Make the copies equal, as the administrator.';
END $$;

-- Runs the DELETE of an update across partitions. It violates a foreign key whose ON UPDATE action the leader has run.
CREATE OR REPLACE FUNCTION pgrekey.delete_moved_reference_rows(root regclass, statement text, old_rows text[], OUT deleted_count bigint)
LANGUAGE plpgsql AS $$
DECLARE
    violated_name text;
BEGIN
    EXECUTE statement USING old_rows;
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
EXCEPTION WHEN foreign_key_violation THEN
    GET STACKED DIAGNOSTICS violated_name = CONSTRAINT_NAME;
    IF EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conname = violated_name AND confupdtype IN ('c', 'n', 'd')
                   AND pg_catalog.pg_partition_root(confrelid) = root) THEN
        RAISE EXCEPTION 'a row of reference table % cannot move to another partition, because the other shards cannot run the ON UPDATE action of a foreign key', root
            USING ERRCODE = 'feature_not_supported', HINT = 'Insert the new row, update the rows that refer to the old one, and delete that.';
    END IF;
    RAISE;
END $$;

-- Makes the new row of change, an element of the setting pgrekey.reference_run, the one that copy_reference_row stores, and returns it.
CREATE OR REPLACE FUNCTION pgrekey.select_reference_row(change json) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (change ->> 0)::bigint <= current_setting('pgrekey.reference_change_count')::bigint THEN
        RAISE EXCEPTION 'another shard cannot update the rows of a reference table in the order of the first'
            USING ERRCODE = 'feature_not_supported', HINT = 'Change one row in each statement.';
    END IF;
    PERFORM set_config('pgrekey.reference_change_count', change ->> 0, true), set_config('pgrekey.reference_incoming_row', change ->> 3, true);
    RETURN set_config('pgrekey.reference_row', change ->> 2, true);
END $$;

-- Stores changes by one statement, so that the AFTER triggers follow the last row. Each statement of list_reference_statements becomes
-- a WITH query, which runs when the main query first reads it. The server's memory grows with the square of their number.
CREATE OR REPLACE FUNCTION pgrekey.merge_reference_changes(changes json, assigned_columns jsonb) RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    max_run_count CONSTANT integer := 250;
    enable_seqscan CONSTANT pg_catalog.text := pg_catalog.current_setting('enable_seqscan');
    merged record;
    unmatched_root pg_catalog.regclass;
BEGIN
    SELECT pg_catalog.string_agg(pg_catalog.format('pgrekey_%s AS (%s RETURNING 1)', ordinality, statement), ',') AS queries,
        pg_catalog.string_agg(pg_catalog.format('WHEN %s THEN (SELECT pg_catalog.count(*) FROM pgrekey_%1$s)', ordinality), ' ') AS counts,
        pg_catalog.json_agg(pg_catalog.json_build_array(ordinality, root::pg_catalog.oid, row_count, operation, new_text)
                            ORDER BY ordinality) AS runs,
        pg_catalog.count(*) AS run_count,
        pg_catalog.count(old_rows[1]) > pg_catalog.count(DISTINCT operation || old_rows[1]) AS has_equal_rows
    INTO merged FROM pgrekey.list_reference_statements(changes, assigned_columns, true) WITH ORDINALITY;
    IF merged.has_equal_rows THEN
        RAISE EXCEPTION 'a statement cannot change two equal rows of a reference table if a trigger reads that table to write a sharded one'
            USING ERRCODE = 'feature_not_supported', HINT = 'Give the table a primary key.';
    ELSIF merged.run_count > max_run_count THEN
        RAISE EXCEPTION 'a trigger reads a reference table to write a sharded one, so the other shards need one statement for all rows, '
            'which would have over % parts', max_run_count USING ERRCODE = 'feature_not_supported',
            HINT = 'Change fewer rows, or give the table a primary key and use separate statements for inserts, updates and partitions.';
    END IF;
    -- Only the planning of this statement has enable_seqscan off.
    PERFORM pg_catalog.set_config('pgrekey.reference_run', '[]', true), pg_catalog.set_config('enable_seqscan', 'off', true);
    EXECUTE pg_catalog.format($query$
        WITH %s SELECT pg_catalog.min((run ->> 1)::pg_catalog.oid)
        FROM (SELECT run, pg_catalog.set_config('pgrekey.reference_operation', run ->> 3, true),
                  pg_catalog.set_config('pgrekey.reference_run', run ->> 4, true), pg_catalog.set_config('enable_seqscan', $2, true)
              FROM pg_catalog.json_array_elements($1) AS run OFFSET 0) AS selected
        WHERE CASE (run ->> 0)::integer %s END <> (run ->> 2)::bigint$query$, merged.queries, merged.counts)
        INTO unmatched_root USING merged.runs, enable_seqscan;
    PERFORM pgrekey.refuse_unmatched_change(unmatched_root) WHERE unmatched_root IS NOT NULL;
    PERFORM pg_catalog.set_config('pgrekey.reference_run', '', true);
END $$;

-- Runs the statements of list_reference_statements.
CREATE OR REPLACE FUNCTION pgrekey.store_reference_changes(changes json, assigned_columns jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    step record;
    changed_count pg_catalog.int8;
BEGIN
    FOR step IN SELECT * FROM pgrekey.list_reference_statements(changes, assigned_columns) LOOP
        PERFORM pg_catalog.set_config('pgrekey.reference_row', step.new_text, true),
            pg_catalog.set_config('pgrekey.reference_incoming_row', step.incoming_text, true),
            pg_catalog.set_config('pgrekey.reference_operation', step.operation, true);
        IF step.is_partition_move THEN
            changed_count := pgrekey.delete_moved_reference_rows(step.root, step.statement, step.old_rows);
        ELSE
            EXECUTE step.statement USING step.old_rows, step.new_text;
            GET DIAGNOSTICS changed_count = ROW_COUNT;
        END IF;
        IF pg_catalog.int8ne(changed_count, step.row_count) THEN
            PERFORM pgrekey.refuse_unmatched_change(step.root);
        END IF;
    END LOOP;
END $$;

-- The trigger of the empty view nested_reference_write. It calls store_reference_changes at NEW.trigger_depth, as the inserting role.
CREATE OR REPLACE FUNCTION pgrekey.store_nested_changes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.pg_trigger_depth() < NEW.trigger_depth THEN
        INSERT INTO pgrekey.nested_reference_write VALUES (NEW.*);
    ELSE
        PERFORM pg_catalog.set_config('pgrekey.reference_write_depth', NEW.trigger_depth::pg_catalog.text, true);
        PERFORM pgrekey.store_reference_changes(NEW.changes, NEW.assigned_columns);
        PERFORM pg_catalog.set_config('pgrekey.reference_write_depth', '', true);
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF pg_catalog.to_regclass('pgrekey.nested_reference_write') IS NULL THEN -- A replacement would wait for its writers.
        CREATE VIEW pgrekey.nested_reference_write AS SELECT 0 AS trigger_depth, NULL::json AS changes, NULL::jsonb AS assigned_columns WHERE false;
        CREATE TRIGGER pgrekey_store_nested_changes INSTEAD OF INSERT ON pgrekey.nested_reference_write
            FOR EACH ROW EXECUTE FUNCTION pgrekey.store_nested_changes();
        GRANT INSERT ON pgrekey.nested_reference_write TO PUBLIC;
    END IF;
END $$;

-- Returns the runs of consecutive changes that have equal elements in the array trigger_depths, in order.
CREATE OR REPLACE FUNCTION pgrekey.group_changes_by_depth(changes json, trigger_depths jsonb) RETURNS TABLE (trigger_depth integer, run json)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT depth::integer, json_agg(change ORDER BY ordinality)
    FROM (SELECT *, ordinality - row_number() OVER (PARTITION BY depth ORDER BY ordinality) AS run_offset
          FROM ROWS FROM (json_array_elements(changes), jsonb_array_elements(trigger_depths)) WITH ORDINALITY AS listed (change, depth)) AS numbered
    GROUP BY depth, run_offset ORDER BY min(ordinality)
$$;

DROP FUNCTION IF EXISTS pgrekey.apply_reference_changes(json), pgrekey.apply_reference_changes(json, boolean),
    pgrekey.apply_reference_changes(json, boolean, jsonb);

-- Stores a JSON array of the leader's reports. uses_sharded_table is true if a trigger or rule of the statement can use one.
-- It keeps the client's search_path, on which a check can depend, and so qualifies every name that it uses while triggers are suppressed.
CREATE OR REPLACE FUNCTION pgrekey.apply_reference_changes(changes json, uses_sharded_table boolean, assigned_columns jsonb, options jsonb DEFAULT '{}')
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    merged_count CONSTANT integer := options ->> 'merged_count';
    trigger_depths CONSTANT pg_catalog.jsonb := options -> 'trigger_depths';
    merged_changes pg_catalog.json;
    is_suppressed boolean := false;
    grouped record;
BEGIN
    PERFORM pgrekey.begin_reference_write('copy');
    PERFORM pgrekey.check_reference_columns(changes);
    -- Each change of session_replication_role discards the session's plans, so has_code avoids it.
    IF NOT uses_sharded_table AND trigger_depths IS NULL THEN
        SELECT CASE WHEN pg_catalog.bool_or(has_code) THEN NOT pg_catalog.bool_or(CASE WHEN needs_triggers OR guarded_columns IS NULL
            THEN needs_triggers ELSE pgrekey.has_changed_column(changed, guarded_columns, old_rows, new_rows) END) END IS TRUE
        INTO is_suppressed FROM pgrekey.describe_changed_relations(changes);
    END IF;
    PERFORM pg_catalog.set_config('pgrekey.reference_compared_columns', coalesce(options ->> 'compared_columns', ''), true),
        pg_catalog.set_config('pgrekey.reference_restored_columns', coalesce(options ->> 'restored_columns', ''), true);
    IF merged_count IS NOT NULL THEN
        SELECT pg_catalog.json_agg(value ORDER BY ordinality) FILTER (WHERE ordinality <= merged_count),
            pg_catalog.json_agg(value ORDER BY ordinality) FILTER (WHERE ordinality > merged_count), false
        INTO merged_changes, changes, is_suppressed FROM pg_catalog.json_array_elements(changes) WITH ORDINALITY;
    END IF;
    PERFORM pgrekey.begin_trigger_suppression(is_suppressed);
    IF merged_count IS NOT NULL THEN
        PERFORM pgrekey.merge_reference_changes(merged_changes, assigned_columns);
    END IF;
    IF trigger_depths IS NULL THEN
        PERFORM pgrekey.store_reference_changes(changes, assigned_columns);
    ELSE
        FOR grouped IN SELECT * FROM pgrekey.group_changes_by_depth(changes, trigger_depths) LOOP
            IF grouped.trigger_depth = 0 THEN
                PERFORM pgrekey.store_reference_changes(grouped.run, assigned_columns);
            ELSE
                INSERT INTO pgrekey.nested_reference_write VALUES (grouped.trigger_depth, grouped.run, assigned_columns);
            END IF;
        END LOOP;
    END IF;
    PERFORM pgrekey.end_trigger_suppression() WHERE is_suppressed;
    -- The client may not be allowed to read every column.
    PERFORM pg_catalog.set_config('pgrekey.reference_row', '', true), pg_catalog.set_config('pgrekey.reference_incoming_row', '', true);
END $$;
