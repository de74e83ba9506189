-- Returns a reason and a remedy for each object or setting of this shard that a move cannot handle.
WITH RECURSIVE unsupported_type (type_oid, cause) AS (
    -- pgoutput falls back to text only for a column's own type.
    SELECT type_oid, 'contains a type that has no binary send and receive functions' FROM type_component
    JOIN pg_type AS container ON container.oid = type_oid JOIN pg_type AS component ON component.oid = component_oid
    WHERE container.typsend <> 0 AND component.typsend = 0
    UNION
    SELECT pg_type.oid, 'has no input function that restores its values' FROM pg_type JOIN pg_proc ON pg_proc.oid = typinput
    WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype = 'b' AND typarray = 0 AND typelem = 0
        OR prosrc = 'seg_in' -- The text of seg has only six digits.
    UNION
    -- Verification would compare the same text that the copy has used, and so miss what it omits.
    SELECT pg_type.oid, 'has only a text format that is not known to be exact' FROM pg_type JOIN pg_proc ON pg_proc.oid = typinput
    WHERE typtype = 'b' AND (typsend = 0 OR typreceive = 0) AND typnamespace <> 'pg_catalog'::regnamespace
        AND coalesce(probin, '') !~ '/(_int|isn|seg)$'
    UNION
    SELECT oid, 'stores OIDs, which differ between shards' FROM pg_type
    WHERE typnamespace = 'pg_catalog'::regnamespace AND starts_with(typname, 'reg')
    UNION
    SELECT container.type_oid, cause FROM type_component AS container JOIN unsupported_type ON component_oid = unsupported_type.type_oid
), inner_collation (type_oid, collation_oid) AS (
    -- The collations that order a type's values, and that pg_index.indcollation omits.
    SELECT oid, attcollation FROM pg_type,
        LATERAL (SELECT attcollation FROM pg_attribute WHERE attrelid = typrelid AND attcollation <> 0 AND NOT attisdropped OFFSET 0) AS field
    WHERE typrelid <> 0 AND (oid IN (TABLE used_type) OR typarray IN (TABLE used_type))
    UNION SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngcollation FROM pg_range WHERE rngcollation <> 0
    UNION SELECT 'jsonb'::regtype::oid, 'pg_catalog."default"'::regcollation::oid
    UNION SELECT container.type_oid, collation_oid FROM type_component AS container JOIN inner_collation ON component_oid = inner_collation.type_oid
)
SELECT format(reason, formatted_name), remedy
FROM application_relation
CROSS JOIN LATERAL (VALUES
    (oid IN (SELECT partrelid FROM pg_partitioned_table JOIN pg_opclass ON pg_opclass.oid = ANY (partclass)
             WHERE partstrat = 'h' AND opcintype = 'anyenum'::regtype),
     'table %s is partitioned by the hash of an enum, which differs between shards', 'partition it by list'),
    (relkind = 'f', '%s is a foreign table, which is not supported', 'drop it, and create it again after the move'),
    (relkind = 'r' AND relpersistence = 'u', 'table %s is unlogged, so its changes are not in the replication stream', 'run ALTER TABLE ... SET LOGGED'),
    (relkind = 'S' AND relpersistence = 'u', 'sequence %s is unlogged, so it repeats values after a crash', 'run ALTER SEQUENCE ... SET LOGGED'),
    (relkind = 'r' AND NOT relispartition AND oid IN (SELECT inhrelid FROM pg_inherits),
     'table %s inherits from another table, which is not supported', 'run ALTER TABLE ... NO INHERIT')
) AS relation_check (is_failed, reason, remedy)
WHERE is_failed

UNION ALL
SELECT format('column "%s" of table %s has type %s, which %s', attname, formatted_name, format_type(atttypid, atttypmod), cause),
    'change the column to another type, such as text'
FROM pg_attribute
JOIN application_relation ON application_relation.oid = attrelid
JOIN unsupported_type ON type_oid = atttypid
WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped

UNION ALL
SELECT format('%s "%s"%s is enabled %s, so it would fire again for each replicated change',
              kind, name, ' of table ' || table_name, CASE enabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END),
    'enable it without ALWAYS or REPLICA, or disable it'
FROM (SELECT 'trigger', tgname, formatted_name, tgenabled FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid
      UNION ALL SELECT 'rule', rulename, formatted_name, ev_enabled FROM pg_rewrite JOIN application_relation ON application_relation.oid = ev_class
      UNION ALL SELECT 'event trigger', evtname, NULL, evtenabled FROM pg_event_trigger) AS action (kind, name, table_name, enabled)
WHERE enabled IN ('A', 'R') AND name !~ '^[!~]?pgrekey_'

UNION ALL
SELECT format('trigger "%s" of table %s fires after the trigger that logs the text of column "%s"', tgname, formatted_name, attname),
    'give the trigger a name that starts with an ASCII letter'
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid JOIN pg_attribute ON attrelid = tgrelid
-- The two low bits of tgtype are ROW and BEFORE.
WHERE tgtype & 3 = 3 AND tgname > '~pgrekey_' AND tgname !~ '^~pgrekey_' AND atttypid IN (TABLE text_format_type)

UNION ALL
SELECT DISTINCT format('unique index %s predates a change of collation %s from version %s to %s, so a stream might not find its rows',
                       indexrelid::regclass, collation_oid::regcollation, recorded_version, actual_version),
    format('run REINDEX for each index with that collation, and then %s', refresh_sql)
FROM pg_index JOIN application_relation ON application_relation.oid = indrelid
JOIN (
    SELECT oid, collversion, pg_collation_actual_version(oid), format('ALTER COLLATION %s REFRESH VERSION', oid::regcollation)
    FROM pg_collation WHERE collversion IS NOT NULL
        AND oid = ANY (ARRAY(SELECT unnest(indcollation) FROM pg_index UNION SELECT collation_oid FROM inner_collation))
    UNION ALL
    SELECT 'pg_catalog."default"'::regcollation::oid, datcollversion, pg_database_collation_actual_version(oid),
        format('ALTER DATABASE %I REFRESH COLLATION VERSION', datname)
    FROM pg_database WHERE datname = current_database()
) AS collation_version (collation_oid, recorded_version, actual_version, refresh_sql) ON recorded_version <> actual_version
WHERE indisunique AND (collation_oid = ANY (indcollation) OR collation_oid IN (
    SELECT inner_collation.collation_oid FROM pg_attribute JOIN inner_collation ON type_oid = atttypid
    WHERE attrelid = indexrelid AND attnum <= indnkeyatts))

UNION ALL
SELECT format('subscription "%s" writes to this shard without a router, and the new shards would not receive its changes', subname),
    'drop the subscription'
FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE datname = current_database()

UNION ALL
SELECT format('publication "%s" %s', pubname, CASE WHEN puballtables THEN 'is FOR ALL TABLES, so its consumers would receive the tables of schema pgrekey'
                                                   ELSE 'has a column list, so updates would fail when a move extends the replica identity' END),
    'create it FOR TABLE, without column lists'
FROM pg_publication
WHERE puballtables OR (pubupdate OR pubdelete) AND oid IN (SELECT prpubid FROM pg_publication_rel WHERE prattrs IS NOT NULL)

UNION ALL
SELECT DISTINCT format('publication "%s" filters table %s by column "%s", which is not in its replica identity, '
                       'so PostgreSQL would refuse the deletes of a move', pubname, formatted_name, filtered.attname),
    'set publish = ''insert'' for the publication, since the table accepts no update or delete'
FROM pg_publication JOIN pg_publication_rel ON prpubid = pg_publication.oid AND prqual IS NOT NULL AND prattrs IS NULL
JOIN pg_depend ON (classid, objid, refobjid) = ('pg_publication_rel'::regclass, pg_publication_rel.oid, prrelid)
JOIN pg_attribute AS filtered ON (filtered.attrelid, filtered.attnum) = (prrelid, refobjsubid)
JOIN application_relation AS leaf ON leaf.oid = prrelid OR leaf.oid IN (SELECT relid FROM pg_partition_tree(prrelid))
JOIN pg_attribute AS stored ON (stored.attrelid, stored.attname) = (leaf.oid, filtered.attname)
-- The aggregate is NULL for a table without a unique index, which a move gives REPLICA IDENTITY FULL.
WHERE (pubupdate OR pubdelete) AND relkind = 'r' AND relreplident <> 'f' AND NOT (
    SELECT bool_or((indisreplident OR indisprimary AND relreplident = 'd') AND stored.attnum = ANY (indkey[0:indnkeyatts - 1]))
    FROM pg_index WHERE indrelid = leaf.oid AND indisunique)

UNION ALL
SELECT reason, remedy FROM (VALUES
    (EXISTS (SELECT FROM pg_largeobject_metadata),
     'the database has large objects, which are not in the replication stream', 'store their data in bytea columns and remove them with lo_unlink'),
    (current_setting('server_version_num')::integer / 10000 NOT BETWEEN 15 AND 18,
     format('the server is PostgreSQL %s', current_setting('server_version')), 'use PostgreSQL 15 to 18'),
    (EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS entry
             WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
                 AND entry ~ '^local_preload_libraries=.*\w' AND entry !~ 'pgrekey_router$'),
     'a role or the database sets local_preload_libraries, which routers override', 'use session_preload_libraries instead'),
    (pg_is_in_recovery(), 'the server that the shard map names as the primary is a standby', 'wait until the failover has finished'),
    (current_setting('wal_level') <> 'logical',
     format('wal_level is %s, so changes cannot be decoded', current_setting('wal_level')), 'set wal_level = logical and restart the server'),
    -- The stream, its snapshots and verification each use a slot and a sender.
    (current_setting('max_replication_slots')::integer < 4 + (SELECT count(*) FROM pg_replication_slots),
     'fewer than 4 replication slots are free', 'drop unused slots, or raise max_replication_slots and restart the server'),
    (current_setting('max_wal_senders')::integer < 4 + (SELECT count(*) FROM pg_stat_replication),
     'fewer than 4 WAL senders are free', 'raise max_wal_senders and restart the server'),
    (hashtextextended('abcd' COLLATE "C", 0) <> -1038429303365892052,
     'the server is big-endian, so its keys would hash differently in routers', 'use a little-endian server'),
    (current_setting('server_encoding') <> 'UTF8',
     format('the database has encoding %s, so text keys would hash differently in routers', current_setting('server_encoding')), 'use a UTF8 database')
) AS server_check (is_failed, reason, remedy)
WHERE is_failed
ORDER BY 1
