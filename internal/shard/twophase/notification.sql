-- notification.go describes these objects. The table is logged, because a prepared transaction can commit after a failover.
CREATE TABLE IF NOT EXISTS pgrekey.queued_notification (
    transaction_id xid8 DEFAULT pg_catalog.pg_current_xact_id(),
    sequence_number bigint GENERATED ALWAYS AS IDENTITY,
    channel text NOT NULL,
    payload text NOT NULL,
    PRIMARY KEY (transaction_id, sequence_number)
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);
-- It is null in the rows of format versions before 4.
ALTER TABLE pgrekey.queued_notification ADD COLUMN IF NOT EXISTS sender_name name;
ALTER TABLE pgrekey.queued_notification ALTER sender_name SET DEFAULT session_user;
-- It is unlogged in format versions before 5.
ALTER TABLE pgrekey.queued_notification SET LOGGED;

CREATE OR REPLACE FUNCTION pgrekey.digest_notification(channel text, payload text) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN hashtextextended(payload, hashtextextended(channel, 0));

-- Returns the calling transaction's ID and the digests of its first notifications, separated by spaces, or no row if it has none.
CREATE OR REPLACE FUNCTION pgrekey.list_notifications() RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
    RETURN QUERY SELECT transaction_id || ' ' || string_agg(DISTINCT pgrekey.digest_notification(channel, payload)::text, ' ')
    FROM (SELECT * FROM pgrekey.queued_notification WHERE transaction_id = pg_current_xact_id_if_assigned() LIMIT 10000) AS queued
    GROUP BY transaction_id;
END $$;

-- Makes the notifications of a committed or of the calling transaction those of the calling one. Only the administrator can for another login.
CREATE OR REPLACE FUNCTION pgrekey.send_notifications(sender_id xid8, skipped_digests bigint[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
    queued pgrekey.queued_notification;
BEGIN
    FOR queued IN WITH deleted AS (
        DELETE FROM pgrekey.queued_notification
        WHERE transaction_id = sender_id AND ((sender_name = session_user) IS NOT FALSE OR pg_has_role(session_user, current_user, 'USAGE'))
        RETURNING *)
        SELECT * FROM deleted WHERE pgrekey.digest_notification(channel, payload) NOT IN (SELECT unnest(skipped_digests))
        ORDER BY sequence_number
    LOOP
        PERFORM pg_notify(queued.channel, queued.payload);
    END LOOP;
END $$;

-- Returns the fields of fence.Activity.
CREATE OR REPLACE FUNCTION pgrekey.read_activity(OUT can_notify boolean, OUT has_cut boolean, OUT owner_epoch bigint, OUT last_epoch bigint)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SELECT readable IS NULL OR bit_count(readable) > 0 OR EXISTS (SELECT FROM pgrekey.queued_notification),
        coalesce(last_version % 4 <> 3, false), epoch, greatest(epoch, last_version / 4)
    INTO can_notify, has_cut, owner_epoch, last_epoch
    FROM pgrekey.shard_state, (SELECT max(version) AS last_version FROM pgrekey.range_state) AS ranges;
END $$;
