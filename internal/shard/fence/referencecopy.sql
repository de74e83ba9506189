-- How the other shards store the leader's reports of reference.sql. They do so with the client's privileges, because a client can forge a report.
--
-- The leader has run the triggers and rules, and has checked the constraints between reference tables. So a copy suppresses them.
-- That also suppresses the foreign keys of sharded tables, and triggers that use such tables, of which each shard has other rows.
-- If those matter, a copy runs all triggers, and copy_reference_row discards their effects on reference tables.

-- Format versions 1 to 4 had these objects and signatures. The first function has a trigger on each reference table.
DROP VIEW IF EXISTS pgrekey.nested_reference_write;
DROP FUNCTION IF EXISTS pgrekey.transfer_incoming_row, pgrekey.get_reference_write_depth, pgrekey.compare_reference_columns,
    pgrekey.format_reference_run, pgrekey.select_reference_row, pgrekey.merge_reference_changes, pgrekey.store_nested_changes,
    pgrekey.group_changes_by_depth, pgrekey.list_reference_statements(json), pgrekey.list_reference_statements(json, jsonb),
    pgrekey.list_reference_statements(json, jsonb, boolean), pgrekey.format_reference_selection(regclass, regclass, text[]) CASCADE;

-- The last BEFORE trigger of a copy. It undoes what the application's triggers computed differently, and
-- skips the writes of triggers, rules and foreign keys to reference tables, which the leader has reported too.
CREATE OR REPLACE FUNCTION pgrekey.copy_reference_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.pg_trigger_depth() > 1 OR pg_catalog.current_setting('pgrekey.reference_operation') <> TG_OP || TG_RELID::text THEN
        RETURN NULL;
    ELSIF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    EXECUTE pg_catalog.format('SELECT (stored).* FROM (SELECT $1::%s AS stored OFFSET 0) AS parsed', pgrekey.format_row_type(TG_RELID))
        INTO NEW USING pg_catalog.current_setting('pgrekey.reference_row');
    RETURN NEW;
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
                                     WHERE old_text IS NOT NULL AND new_text IS NOT NULL OFFSET 0) AS parsed WHERE %s)',
        pgrekey.format_row_type(relation),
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

-- Returns a query of the row $1[1] of relation. Its result is a condition that the row satisfies, and that each index on the row can search.
CREATE OR REPLACE FUNCTION pgrekey.format_index_condition_query(relation regclass) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT format('SELECT concat_ws(%L, %s) FROM %s', ' AND ', array_to_string(ARRAY(
        SELECT format('CASE WHEN (%s) IS NOT TRUE THEN NULL WHEN (%s) IS NULL THEN %L ELSE %L END', predicate, expression,
            format('(%s) AND (%s) IS NULL', predicate, expression),
            format('(%s) AND (%s)%s OPERATOR(%s.%s) (SELECT %2$s FROM %6$s)%3$s', predicate, expression, suffix, oprnamespace::regnamespace, oprname, source))
        FROM pg_index CROSS JOIN generate_series(0, indnkeyatts - 1) AS key_index
        JOIN pg_opclass ON pg_opclass.oid = indclass[key_index]
        JOIN pg_am ON pg_am.oid = opcmethod
        JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
            AND amopstrategy = CASE amname WHEN 'btree' THEN 3 WHEN 'hash' THEN 1 END
        JOIN pg_operator ON pg_operator.oid = amopopr,
        coalesce(pg_get_expr(indpred, indrelid), 'true') AS predicate, pg_get_indexdef(indexrelid, key_index + 1, false) AS expression,
        coalesce(' COLLATE ' || nullif(indcollation[key_index], 0)::regcollation, ( -- A domain over an enum has no operators.
            WITH RECURSIVE base (type_oid) AS (
                SELECT atttypid FROM pg_attribute WHERE (attrelid, attnum) IN ((indrelid, indkey[key_index]), (indexrelid, key_index + 1))
                UNION SELECT typbasetype FROM base JOIN pg_type ON pg_type.oid = type_oid)
            SELECT '::' || type_oid::regtype FROM base JOIN pg_type ON pg_type.oid = type_oid WHERE typtype = 'e')) AS suffix
        WHERE indrelid = relation AND indisvalid AND (opcintype <> 'anyenum'::regtype OR suffix IS NOT NULL)
        ORDER BY indisunique DESC, indexrelid, key_index LIMIT 98 -- A call has at most 100 arguments.
    ) || quote_literal('true'), ', '), source)
    FROM format('(SELECT ($1[1]::%s).*) AS parsed', relation) AS source
$$;

-- Returns the condition that the row pgrekey_stored is the row pgrekey_old of relation.
-- is_unique is false if it compares all unqualified columns with the row $1[1] instead, because there is no key, or one that two rows can share during a statement.
CREATE OR REPLACE FUNCTION pgrekey.format_reference_selection(relation regclass, key_columns text[], OUT selection text, OUT is_unique boolean)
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
        SELECT format('ROW(%s)::pg_catalog.text OPERATOR(pg_catalog.=) (SELECT ROW(%1$s)::pg_catalog.text FROM (SELECT ($1[1]::%s).*) AS parsed)',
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

-- Returns the statements that store changes, with the parameters old_rows and new_row. Consecutive deletes of one table
-- are one statement, so that a foreign key between its rows is checked after all of them.
-- An update sets only the leader's columns if assigned_columns has them, so that it fires the same triggers for UPDATE OF.
-- Otherwise narrow_statement, unless it is null, can replace it if omittable_columns are unchanged in changed_relation. Those are
-- the unique columns without a trigger for UPDATE OF, whose assignment waits for the transactions that refer to the row.
CREATE OR REPLACE FUNCTION pgrekey.list_reference_statements(changes json, assigned_columns jsonb)
RETURNS TABLE (root regclass, operation text, statement text, old_rows text[], new_text text, row_count bigint, is_partition_move boolean,
               changed_relation regclass, omittable_columns name[], narrow_statement text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    change record;
    -- root, omittable_columns and the next seven variables describe this relation.
    described_relation regclass;
    set_list jsonb;
    stored_columns text;
    settable_columns text;
    remaining_columns text;
    selection text;
    is_unique boolean;
    index_condition_query text;
    index_condition text;
    row_selection text;
    template text;
BEGIN
    FOR change IN SELECT *, lead(relation) OVER next AS next_relation, lead(old_row) OVER next AS next_old_row, lead(new_row) OVER next AS next_new_row
                  FROM ROWS FROM (json_to_recordset(changes) AS (relation regclass, key_columns text[], old_row text, new_row text))
                      WITH ORDINALITY WINDOW next AS (ORDER BY ordinality) ORDER BY ordinality LOOP
        IF described_relation IS DISTINCT FROM change.relation THEN
            described_relation := change.relation;
            root := coalesce(pg_partition_root(change.relation), change.relation);
            SELECT assigned_columns -> format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) INTO set_list
            FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = root;
            SELECT string_agg(quote_ident(attname), ',' ORDER BY attnum), coalesce( -- copy_reference_row sets the other columns.
                string_agg(quote_ident(attname), ',' ORDER BY attnum) FILTER (WHERE attidentity <> 'a' AND set_list ? attname),
                string_agg(quote_ident(attname), ',' ORDER BY attnum) FILTER (WHERE is_settable)),
                array_agg(attname) FILTER (WHERE is_settable AND is_omittable),
                string_agg(quote_ident(attname), ',' ORDER BY attnum) FILTER (WHERE is_settable AND NOT is_omittable)
            INTO stored_columns, settable_columns, omittable_columns, remaining_columns
            FROM pg_attribute, LATERAL (SELECT attidentity <> 'a' AND has_column_privilege(root, attname, 'UPDATE') AS is_settable,
                set_list IS NULL AND EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique AND attnum = ANY (indkey))
                    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND attnum = ANY (tgattr)) AS is_omittable) AS usage
            WHERE attrelid = change.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
            SELECT * INTO selection, is_unique FROM pgrekey.format_reference_selection(change.relation, change.key_columns);
            index_condition_query := CASE WHEN NOT is_unique THEN pgrekey.format_index_condition_query(change.relation) END;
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
        CONTINUE WHEN operation = 'DELETE' AND is_unique AND change.next_relation = change.relation AND change.next_new_row IS NULL;
        row_selection := selection;
        IF NOT is_unique AND operation <> 'INSERT' THEN
            EXECUTE index_condition_query INTO index_condition USING old_rows;
            row_selection := format('(tableoid, ctid) OPERATOR(pg_catalog.=) (SELECT tableoid, ctid FROM %s WHERE %s AND %s LIMIT 1)',
                                    root, index_condition, selection);
        END IF;
        template := CASE operation
            WHEN 'INSERT' THEN 'INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM (SELECT ($2::%2$s).*) AS parsed'
            WHEN 'DELETE' THEN 'DELETE FROM %1$s AS pgrekey_stored USING (SELECT pg_catalog.unnest($1)::%2$s AS pgrekey_old) AS earlier WHERE %5$s'
            ELSE 'UPDATE %1$s AS pgrekey_stored SET (%4$s) = (SELECT %4$s FROM (SELECT ($2::%2$s).*) AS parsed)
                  FROM (SELECT $1[1]::%2$s AS pgrekey_old) AS earlier WHERE %5$s'
            END;
        statement := format(template, root, change.relation, stored_columns, settable_columns, row_selection);
        narrow_statement := CASE WHEN operation = 'UPDATE' AND omittable_columns IS NOT NULL AND remaining_columns IS NOT NULL
            THEN format(template, root, change.relation, stored_columns, remaining_columns, row_selection) END;
        changed_relation := change.relation;
        new_text := change.new_row;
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

-- Runs the statements of list_reference_statements.
CREATE OR REPLACE FUNCTION pgrekey.store_reference_changes(changes json, assigned_columns jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    step record;
    changed_count pg_catalog.int8;
BEGIN
    FOR step IN SELECT * FROM pgrekey.list_reference_statements(changes, assigned_columns) LOOP
        PERFORM pg_catalog.set_config('pgrekey.reference_row', step.new_text, true),
            pg_catalog.set_config('pgrekey.reference_operation', step.operation, true);
        IF step.is_partition_move THEN
            changed_count := pgrekey.delete_moved_reference_rows(step.root, step.statement, step.old_rows);
        ELSE
            IF step.narrow_statement IS NOT NULL THEN
                IF NOT pgrekey.has_changed_column(step.changed_relation, step.omittable_columns, step.old_rows, ARRAY[step.new_text]) THEN
                    step.statement := step.narrow_statement;
                END IF;
            END IF;
            EXECUTE step.statement USING step.old_rows, step.new_text;
            GET DIAGNOSTICS changed_count = ROW_COUNT;
        END IF;
        IF pg_catalog.int8ne(changed_count, step.row_count) THEN
            PERFORM pgrekey.refuse_unmatched_change(step.root);
        END IF;
    END LOOP;
END $$;

DROP FUNCTION IF EXISTS pgrekey.apply_reference_changes(json), pgrekey.apply_reference_changes(json, boolean),
    pgrekey.apply_reference_changes(json, boolean, jsonb, jsonb);

-- Stores a JSON array of the leader's reports. uses_sharded_table is true if a trigger or rule of the statement can use one.
-- It keeps the client's search_path, on which a check can depend, and so qualifies every name that it uses while triggers are suppressed.
CREATE OR REPLACE FUNCTION pgrekey.apply_reference_changes(changes json, uses_sharded_table boolean, assigned_columns jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_suppressed boolean := false;
BEGIN
    PERFORM pgrekey.begin_reference_write('copy');
    PERFORM pgrekey.check_reference_columns(changes);
    -- Each change of session_replication_role discards the session's plans, so has_code avoids it.
    IF NOT uses_sharded_table THEN
        SELECT CASE WHEN pg_catalog.bool_or(has_code) THEN NOT pg_catalog.bool_or(CASE WHEN needs_triggers OR guarded_columns IS NULL
            THEN needs_triggers ELSE pgrekey.has_changed_column(changed, guarded_columns, old_rows, new_rows) END) END IS TRUE
        INTO is_suppressed FROM pgrekey.describe_changed_relations(changes);
    END IF;
    PERFORM pgrekey.begin_trigger_suppression(is_suppressed);
    PERFORM pgrekey.store_reference_changes(changes, assigned_columns);
    PERFORM pgrekey.end_trigger_suppression() WHERE is_suppressed;
    -- The client may not be allowed to read every column.
    PERFORM pg_catalog.set_config('pgrekey.reference_row', '', true);
END $$;
