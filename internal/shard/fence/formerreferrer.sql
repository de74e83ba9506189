-- Step 1 of follower.sql for the rows that refer to a key which new_row takes from a follower row. The owner of that key
-- has released it, so it has changed the referring rows too. The new row's triggers and cascades must not find them.
-- The router raises the limit on their number unless the owner still has the key.
CREATE OR REPLACE FUNCTION pgrekey.park_former_referrers(relation regclass, new_row anyelement)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    -- The applier writes a referring row only with this lock in exclusive mode, or with a row lock on the follower row
    -- that has the key. So the caller must have parked that row already.
    PERFORM pg_advisory_xact_lock_shared(1380339267, -8);
    PERFORM pgrekey.park_follower_rows(child, format('SELECT pgrekey_other.ctid %s AND NOT %s', referrers, is_owned),
        nullif(current_setting('pgrekey.max_referrer_count', true), '')::bigint, relation, NULL, new_row)
    FROM pgrekey.list_sharded_referrers(relation);
END $$;
