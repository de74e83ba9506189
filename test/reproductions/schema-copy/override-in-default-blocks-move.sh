#!/usr/bin/env bash
# One ALTER TABLE adds a column whose default is a function with now(), and one whose default is current_setting('app.user', true).
# Promise: README, a move finishes or plan refuses it. Expected: the move starts.
# Actual: it stays in provisioning with 'schema "pgrekey_override" does not exist'.
# WITHOUT_TRIGGER=1 adds the columns in two statements.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN now(); END';
SQL
run_sql "INSERT INTO orders VALUES (1, 1), (2, 2)"
separator=','
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || separator='; ALTER TABLE orders'
run_refusable_sql "ALTER TABLE orders ADD created_at timestamptz DEFAULT get_time()$separator ADD created_by text DEFAULT current_setting('app.user', true)"
start_move
echo "as expected"
