-- A write to a reference table runs on one shard, the leader. Its triggers report the changed rows
-- to the router, which has every other shard store exactly those rows in the same transaction.
-- So defaults, sequences and the clock are evaluated once, and a new shard needs no index yet.
-- The setting pgrekey.reference_role is 'copy' on those shards. On the leader it is 'leader' during the statement, and then 'finished'.

DROP FUNCTION IF EXISTS pgrekey.begin_uncopied_reference_write;

-- The lock, object -7 of the fence's lock class, orders these transactions, and
-- lets verification find a moment at which none has committed only in part.
CREATE OR REPLACE FUNCTION pgrekey.begin_reference_write(reference_role text) RETURNS void LANGUAGE sql AS $$
    SELECT pg_catalog.pg_advisory_xact_lock(1380339267, -7), pg_catalog.set_config('pgrekey.reference_role', reference_role, true),
        pg_catalog.set_config('pgrekey.reference_change_count', '0', true)
$$;

-- The rollback of a subtransaction restores the count of changes, but cannot take back their reports.
CREATE OR REPLACE FUNCTION pgrekey.finish_reference_write(reported_count bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('pgrekey.reference_change_count')::bigint <> reported_count THEN
        RAISE EXCEPTION 'an EXCEPTION block has undone a write to a reference table, which the router cannot copy to the other shards'
            USING ERRCODE = 'feature_not_supported', HINT = 'Make that write the last statement of the block, or move it after the block.';
    END IF;
    PERFORM pg_catalog.set_config('pgrekey.reference_role', 'finished', true);
END $$;

-- The newest layout whose shards have caught up with the leader. A sequence, so that an old snapshot sees it change.
CREATE SEQUENCE IF NOT EXISTS pgrekey.reference_copy_layout MINVALUE 0;
GRANT SELECT ON pgrekey.reference_copy_layout TO PUBLIC;

-- On the leader: the old and new rows of the writes that have omitted the new shards. The lock makes change_id follow the commits.
CREATE TABLE IF NOT EXISTS pgrekey.reference_change (
    change_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_name text NOT NULL,
    row_text text NOT NULL
);

-- On a new shard: one row, with the last change_id that it has.
CREATE TABLE IF NOT EXISTS pgrekey.reference_position (change_id bigint PRIMARY KEY);
INSERT INTO pgrekey.reference_position SELECT 0 WHERE NOT EXISTS (SELECT FROM pgrekey.reference_position);

-- An entry only selects rows to copy again, so any role may add one.
CREATE OR REPLACE FUNCTION pgrekey.log_reference_rows(schema_name text, relation_name text, row_texts text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgrekey.reference_change (table_name, row_text)
    SELECT format('"%s"."%s"', replace(schema_name, '"', '""'), replace(relation_name, '"', '""')), logged_row
    FROM unnest(row_texts) AS logged_row WHERE logged_row IS NOT NULL;
END $$;

-- begin_reference_write for the leader while the shards of layout_id are being prepared.
CREATE OR REPLACE FUNCTION pgrekey.begin_preparing_reference_write(layout_id integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgrekey.begin_reference_write('leader');
    PERFORM pg_catalog.set_config('pgrekey.new_reference_copies', CASE WHEN last_value >= layout_id THEN 'included' ELSE 'omitted' END, true)
    FROM pgrekey.reference_copy_layout;
END $$;

-- The text of a row has its values in this order.
CREATE OR REPLACE FUNCTION pgrekey.list_row_columns(relation regclass)
RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
END $$;

-- Row trigger of the leader. Its arguments are the columns of the primary key. INFO always reaches the client and is not logged.
CREATE OR REPLACE FUNCTION pgrekey.report_reference_change() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('pgrekey.reference_role') = 'finished' THEN
        PERFORM pgrekey.raise_refusal('0A000', format(
            'reference table %s is written after the end of the statement, as by a deferred trigger, so its other copies would not change',
            TG_RELID::regclass), 'Run SET CONSTRAINTS ALL IMMEDIATE before the statement.');
    END IF;
    PERFORM set_config('pgrekey.reference_change_count', (current_setting('pgrekey.reference_change_count')::bigint + 1)::text, true);
    IF current_setting('pgrekey.new_reference_copies', true) = 'omitted' THEN
        PERFORM pgrekey.log_reference_rows(TG_TABLE_SCHEMA, TG_TABLE_NAME, ARRAY[pgrekey.format_value(OLD), pgrekey.format_value(NEW)]);
    ELSIF current_setting('pgrekey.new_reference_copies', true) = 'included' THEN
        RAISE INFO 'the new shards need this change' USING ERRCODE = 'PR039';
    END IF;
    RAISE INFO '%', json_build_object('relation', TG_RELID::regclass, 'key_columns', TG_ARGV, 'row_columns', pgrekey.list_row_columns(TG_RELID),
                                      'old_row', pgrekey.format_value(OLD), 'new_row', pgrekey.format_value(NEW))
        USING ERRCODE = 'PR030';
    RETURN NULL;
END $$;

-- The last BEFORE trigger of a copy. It undoes what the application's triggers computed differently, and
-- skips the writes of triggers and foreign keys to reference tables, which the leader has reported too.
CREATE OR REPLACE FUNCTION pgrekey.copy_reference_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.pg_trigger_depth() > 1 THEN
        RETURN NULL;
    ELSIF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    EXECUTE pg_catalog.format('SELECT (stored).* FROM (SELECT $1::%s AS stored OFFSET 0) AS parsed', TG_RELID::regclass)
        INTO NEW USING pg_catalog.current_setting('pgrekey.reference_row');
    RETURN NEW;
END $$;

-- Applies a JSON array of the leader's reports, with the caller's privileges.
-- Foreign keys from sharded tables are checked, and their actions run, as for any statement.
CREATE OR REPLACE FUNCTION pgrekey.apply_reference_changes(changes json) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    change record;
    root regclass;
    -- The next three variables describe this relation.
    described_relation regclass;
    stored_columns text;
    settable_columns text;
    stored_texts text;
    selection text;
    changed_count bigint;
    deleted_from regclass;
BEGIN
    PERFORM pgrekey.begin_reference_write('copy');
    FOR change IN SELECT * FROM pg_catalog.json_to_recordset(changes) AS (relation regclass, key_columns text[], row_columns text[], old_row text, new_row text) LOOP
        root := coalesce(pg_catalog.pg_partition_root(change.relation), change.relation);
        -- An update across partitions is reported as a delete and an insert, but the leader has run ON UPDATE actions for it.
        IF change.old_row IS NULL AND deleted_from <> change.relation AND pg_catalog.pg_partition_root(deleted_from) = root
            AND EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE confrelid = deleted_from AND confdeltype IN ('c', 'n', 'd')) THEN
            RAISE EXCEPTION 'a row of reference table % cannot move to another partition, because the other shards would run the ON DELETE action of a foreign key', root
                USING ERRCODE = 'feature_not_supported', HINT = 'Insert the new row, update the rows that refer to the old one, and delete that.';
        END IF;
        deleted_from := CASE WHEN change.new_row IS NULL THEN change.relation END;
        IF described_relation IS DISTINCT FROM change.relation THEN
            described_relation := change.relation;
            -- The lock waits for a migration that has committed on the leader. A deposed primary or a closed shard never gets it.
            PERFORM pg_catalog.pg_relation_size(root); -- Unlike LOCK TABLE, it needs no privilege on the whole table.
            IF pgrekey.list_row_columns(change.relation) <> change.row_columns THEN
                RAISE EXCEPTION 'the copies of reference table % have different columns', root
                    USING ERRCODE = 'serialization_failure', HINT = 'The transaction had no effect. Retry it. If the error persists, make the definitions equal.';
            END IF;
            SELECT string_agg(quote_ident(attname), ',' ORDER BY attnum),
                string_agg(quote_ident(attname), ',' ORDER BY attnum) -- copy_reference_row sets the other columns.
                    FILTER (WHERE attidentity <> 'a' AND has_column_privilege(root, attname, 'UPDATE')),
                string_agg(format(CASE WHEN pgrekey.has_lossy_output(atttypid) THEN 'pgrekey.format_value(%I)' ELSE '%I' END, attname), ',')
            INTO stored_columns, settable_columns, stored_texts
            FROM pg_catalog.pg_attribute WHERE attrelid = change.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
            SELECT coalesce(string_agg(format('%I = ($1::%s).%1$I', key_column, change.relation), ' AND '),
                            format('(tableoid, ctid) = (SELECT tableoid, ctid FROM %s WHERE ROW(%s)::text = (SELECT ROW(%2$s)::text FROM (SELECT ($1::%s).*) AS parsed) LIMIT 1)',
                                   root, stored_texts, change.relation))
            INTO selection FROM unnest(change.key_columns) AS key_column;
        END IF;
        PERFORM pg_catalog.set_config('pgrekey.reference_row', change.new_row, true);
        EXECUTE CASE
            WHEN change.old_row IS NULL THEN
                format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM (SELECT ($2::%s).*) AS parsed', root, stored_columns, change.relation)
            WHEN change.new_row IS NULL THEN
                format('DELETE FROM %s WHERE %s', root, selection)
            ELSE
                format('UPDATE %s SET (%s) = (SELECT %2$s FROM (SELECT ($2::%s).*) AS parsed) WHERE %s', root, settable_columns, change.relation, selection)
            END USING change.old_row, change.new_row;
        GET DIAGNOSTICS changed_count = ROW_COUNT;
        IF changed_count <> 1 THEN
            RAISE EXCEPTION 'the copies of reference table % differ: a change of one row matched % rows on another shard', root, changed_count
                USING ERRCODE = 'data_corrupted', HINT = 'The transaction had no effect. Make the copies equal, as the administrator.';
        END IF;
    END LOOP;
END $$;
