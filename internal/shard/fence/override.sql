-- Stored code resolves an unqualified call by search_path. For one statement, a router can put the schema pgrekey_override
-- before pg_catalog. Its objects have built-in names, because others would hide the application's. See journal/decisions/function-overrides.md.
CREATE SCHEMA IF NOT EXISTS pgrekey_override;

CREATE OR REPLACE FUNCTION pgrekey_override.now() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE pg_catalog.current_setting('pgrekey.shares_time', true) WHEN 'true' THEN pgrekey.now() ELSE pg_catalog.now() END;

CREATE OR REPLACE FUNCTION pgrekey_override.transaction_timestamp() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
RETURN pgrekey_override.now();

CREATE OR REPLACE FUNCTION pgrekey_override.statement_timestamp() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE pg_catalog.current_setting('pgrekey.shares_time', true)
    WHEN 'true' THEN pgrekey.statement_timestamp() ELSE pg_catalog.statement_timestamp() END;

-- Returns the search_path that enable_overrides has replaced, unless a function has set its own.
CREATE OR REPLACE FUNCTION pgrekey_override.current_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN pg_catalog.lower($1 COLLATE pg_catalog."C") = 'search_path' AND $2 IS NOT NULL
        AND pg_catalog.current_setting('search_path') = pg_catalog.current_setting('pgrekey.override_search_path', true)
    THEN pg_catalog.current_setting('pgrekey.client_search_path', true) ELSE pg_catalog.current_setting($1, $2) END;

CREATE OR REPLACE FUNCTION pgrekey_override.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN pgrekey_override.current_setting($1, false);

CREATE OR REPLACE VIEW pgrekey_override.pg_settings WITH (security_invoker) AS
SELECT name, CASE name WHEN 'search_path' THEN pgrekey_override.current_setting('search_path') ELSE setting END AS setting,
    unit, category, short_desc, extra_desc, context, vartype, source, min_val, max_val, enumvals, boot_val, reset_val,
    sourcefile, sourceline, pending_restart
FROM pg_catalog.pg_settings;
GRANT SELECT ON pgrekey_override.pg_settings TO PUBLIC;

CREATE OR REPLACE FUNCTION pgrekey_override.current_schemas(boolean) RETURNS name[] LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    present_path pg_catalog.text := pg_catalog.current_setting('search_path');
    schema_names pg_catalog.name[];
BEGIN
    PERFORM pg_catalog.set_config('search_path', pgrekey_override.current_setting('search_path'), true);
    schema_names := pg_catalog.current_schemas($1);
    PERFORM pg_catalog.set_config('search_path', present_path, true);
    RETURN schema_names;
END $$;

CREATE OR REPLACE FUNCTION pgrekey_override."current_schema"() RETURNS name LANGUAGE sql STABLE
RETURN (pgrekey_override.current_schemas(false))[1];

CREATE OR REPLACE FUNCTION pgrekey_override.pg_notify(text, text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    notify_mode text := current_setting('pgrekey.notify_mode', true);
BEGIN
    -- The built-in function also raises the errors for invalid arguments.
    IF (notify_mode <> '' AND octet_length($1) BETWEEN 1 AND 63 AND octet_length(coalesce($2, '')) < 8000) IS NOT TRUE THEN
        PERFORM pg_catalog.pg_notify($1, $2);
    ELSIF notify_mode = 'queue' THEN
        INSERT INTO pgrekey.queued_notification (channel, payload) VALUES ($1, coalesce($2, ''));
    END IF;
END $$;

GRANT USAGE ON SCHEMA pgrekey_override TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pgrekey_override TO PUBLIC;

-- Lasts until disable_overrides or the end of the transaction.
CREATE OR REPLACE FUNCTION pgrekey.enable_overrides(shares_time boolean, notify_mode text) RETURNS text[] LANGUAGE sql
RETURN ARRAY[
    set_config('pgrekey.shares_time', shares_time::text, true),
    set_config('pgrekey.notify_mode', notify_mode, true),
    set_config('pgrekey.client_search_path', current_setting('search_path'), true),
    set_config('pgrekey.override_search_path', set_config('search_path', CASE WHEN 'pg_catalog' = ANY (current_schemas(false))
        -- The functions of the schemas before pg_catalog keep their precedence.
        THEN regexp_replace(current_setting('search_path'), '(?<=^|,)(?=[[:space:]]*"?pg_catalog"?[[:space:]]*(?:,|$))', 'pgrekey_override,', 'i')
        ELSE concat_ws(', ', 'pgrekey_override, pg_catalog', nullif(current_setting('search_path'), '')) END, true), true)];

CREATE OR REPLACE FUNCTION pgrekey.disable_overrides() RETURNS text[] LANGUAGE sql
RETURN ARRAY[
    set_config('pgrekey.shares_time', '', true),
    set_config('pgrekey.notify_mode', '', true),
    set_config('pgrekey.override_search_path', '', true),
    set_config('search_path', current_setting('pgrekey.client_search_path'), true)];
