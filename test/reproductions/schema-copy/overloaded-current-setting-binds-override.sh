#!/usr/bin/env bash
# One ALTER TABLE adds a default with a function that reads now(), and one with current_setting, of which the application has an overload.
# Expected: the default calls the built-in function, or a refusal. Actual: it calls pgrekey_override.current_setting, which detach drops.
# WITHOUT_TRIGGER=1 gives the application's function another name.
. "$(dirname "$0")/../lib.sh"
name=current_setting; [[ ! ${WITHOUT_TRIGGER:-} ]] || name=get_setting
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN now(); END';
CREATE FUNCTION $name(integer) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'none';
SQL
run_refusable_sql "ALTER TABLE orders ADD created_at timestamptz DEFAULT get_time(), ADD created_by text DEFAULT current_setting('app.user', true)"
dsn=$(get_primary_dsns current | head -n 1) assert_sql "defaults with an override" 0 \
    "SELECT count(*) FROM pg_attrdef WHERE pg_get_expr(adbin, adrelid) LIKE '%pgrekey_override%'"
