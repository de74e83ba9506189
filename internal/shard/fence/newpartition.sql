-- Row trigger that every partition inherits. It raises the code of its argument for a partition that was created without
-- a router, and so lacks the triggers of the fence. Its WHEN clause selects the rows that need those.
CREATE OR REPLACE FUNCTION pgrekey.check_new_partition() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgname IN ('!pgrekey_check_row', '~pgrekey_copy_reference_row')) THEN
        PERFORM pgrekey.raise_refusal(TG_ARGV[0],
            format('partition %s was created without a router, so this write cannot reach another shard', TG_RELID::regclass),
            'Create partitions through a router.');
    END IF;
    RETURN NULL;
END $$;
