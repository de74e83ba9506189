-- Returns two WAL positions, from which routers extend their read leases without a commit. pool/sharedlease.go says how.
-- insert_position is where the next record will begin. The standbys that a commit waits for have flushed all WAL before quorum_position,
-- which is null if too few are connected, or if the function's owner lacks pg_read_all_stats.
CREATE OR REPLACE FUNCTION pgrekey.read_wal_positions(OUT insert_position bigint, OUT quorum_position bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    standby_names CONSTANT text := current_setting('synchronous_standby_names');
BEGIN
    insert_position := pg_current_wal_insert_lsn() - '0/0';
    IF standby_names = '' THEN
        quorum_position := pg_current_wal_flush_lsn() - '0/0';
        RETURN;
    END IF;
    -- A list without a count needs one standby. With FIRST, only as many as the count have the state sync.
    SELECT flush_lsn - '0/0' INTO quorum_position FROM pg_stat_get_wal_senders()
    WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL ORDER BY flush_lsn DESC
    LIMIT 1 OFFSET coalesce(substring(standby_names FROM '(?i)^\s*(?:ANY|FIRST)?\s*"?(\d+)"?\s*\(')::integer, 1) - 1;
END $$;
