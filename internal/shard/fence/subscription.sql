-- Trigger of a reference table. The worker of a subscription writes one copy, and fires no statement trigger except for TRUNCATE.
CREATE OR REPLACE FUNCTION pgrekey.refuse_subscription() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_stat_get_subscription(NULL) WHERE pid = pg_backend_pid()) THEN
        PERFORM pgrekey.raise_refusal('PR004',
            format('a subscription cannot write reference table %s, because its other copies would not change', TG_RELID::regclass),
            'Drop the subscription, and write the rows through a router.');
    END IF;
    RETURN NULL;
END $$;
