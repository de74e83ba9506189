-- assert_writable does not lock a set of ranges, so a cut can pass while a statement on such a set waits for a row.

-- Follows assert_writable before an INSERT, whose row trigger locks no range for a row that ON CONFLICT locks or skips.
-- For a large set it locks the whole shard instead, which every freeze locks too, so that the server's lock table cannot fill.
-- A null set stands for all ranges that the shard owns.
CREATE OR REPLACE FUNCTION pgrekey.lock_range_set(router_epoch bigint, asserted_ranges varbit) RETURNS void
LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    max_lock_count CONSTANT integer := 64;
    range_index integer;
BEGIN
    IF bit_count(asserted_ranges) <= max_lock_count THEN
        LOOP
            range_index := position(B'1' IN asserted_ranges) - 1;
            EXIT WHEN range_index < 0;
            PERFORM pgrekey.lock_range(range_index, router_epoch);
            asserted_ranges := set_bit(asserted_ranges, range_index, 0);
        END LOOP;
        RETURN;
    END IF;
    IF NOT pg_try_advisory_xact_lock_shared(1380339267, -1) THEN
        RAISE EXCEPTION 'a range of this shard is being frozen' USING ERRCODE = 'PR002';
    END IF;
    PERFORM pgrekey.assert_readable(router_epoch, NULL, coalesce(asserted_ranges, readable)) FROM pgrekey.shard_state;
    IF EXISTS (SELECT FROM pgrekey.range_state AS state
               WHERE mode = 'frozen' AND coalesce(get_bit(asserted_ranges, state.range_index), 1) = 1) THEN
        RAISE EXCEPTION 'a range of the statement is frozen' USING ERRCODE = 'PR002';
    END IF;
    IF current_setting('transaction_isolation') <> 'read committed' THEN
        PERFORM pgrekey.refuse_stale_snapshot();
    END IF;
END $$;

-- The greatest value is the latest epoch at which the shard gained a range that a key update has then stored a row in.
-- It has no unique index, so that no writer waits for another.
CREATE TABLE IF NOT EXISTS pgrekey.range_entry (epoch bigint NOT NULL);

CREATE OR REPLACE FUNCTION pgrekey.record_range_entry(entered_range integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgrekey.range_entry SELECT state.epoch FROM pgrekey.range_state AS state
    WHERE range_index = entered_range AND NOT EXISTS (SELECT FROM pgrekey.range_entry WHERE epoch >= state.epoch);
END $$;

-- Follows a statement whose filter has the ranges of router_epoch, and so takes a row that has entered a later one for a follower row.
CREATE OR REPLACE FUNCTION pgrekey.assert_no_range_entry(router_epoch bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pgrekey.range_entry WHERE epoch > router_epoch) THEN
        RAISE EXCEPTION 'a row has entered a range that this shard gained after map epoch %', router_epoch USING ERRCODE = 'PR001';
    END IF;
END $$;
