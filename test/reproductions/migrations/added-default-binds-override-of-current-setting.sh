#!/usr/bin/env bash
# One ALTER TABLE adds a column whose default is a function with now(), and one whose default is current_setting('app.user', true).
# Promise: sql.md "The current time" (detach removes the wrappers). Expected: after detach, an INSERT stores the setting.
# Actual: the default is stored as pgrekey_override.current_setting(...), and detach drops it or fails.
# WITHOUT_TRIGGER=1 adds the columns in two statements.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<'SQL'
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN now(); END';
SQL
run_sql "INSERT INTO orders VALUES (1), (2)"
separator=','
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || separator='; ALTER TABLE orders'
run_refusable_sql "ALTER TABLE orders ADD created_at timestamptz DEFAULT get_time()$separator ADD created_by text DEFAULT current_setting('app.user', true)"
assert_pgrekey cluster detach --yes
dsn=${admin_dsns[0]} assert_sql "created_by after detach" alice "SET app.\"user\" = 'alice'" \
    "INSERT INTO orders (customer_id) VALUES (4) RETURNING coalesce(created_by, 'NULL')"
echo "as expected"
