#!/usr/bin/env bash
# One migration transaction creates a domain with DEFAULT now(), and adds a column of it to a table with rows.
# Promise: sql.md "The current time". Expected: one time in all rows, or a refusal. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 commits the domain first.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO orders VALUES (1), (2)"
statements=("CREATE DOMAIN stamp AS timestamptz DEFAULT now()")
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || statements+=(COMMIT BEGIN)
run_refusable_sql BEGIN "${statements[@]}" "ALTER TABLE orders ADD created_at stamp" COMMIT
assert_sql "distinct times" 1 "SELECT count(DISTINCT created_at) FROM orders"
echo "as expected"
