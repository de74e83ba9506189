#!/usr/bin/env bash
# One migration transaction creates a STABLE function that returns CURRENT_TIMESTAMP, and adds a column with it as the default.
# Promise: sql.md "The current time". Expected: one time in all rows, or a refusal. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 commits the function first.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO orders VALUES (1), (2)"
statements=("CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT CURRENT_TIMESTAMP'")
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || statements+=(COMMIT BEGIN)
run_refusable_sql BEGIN "${statements[@]}" "ALTER TABLE orders ADD created_at timestamptz DEFAULT get_time()" COMMIT
assert_sql "distinct times" 1 "SELECT count(DISTINCT created_at) FROM orders"
echo "as expected"
