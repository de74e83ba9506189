#!/usr/bin/env bash
# Trigger: one INSERT without ORDER BY has rows for two shards.
# Expected: the keys ascend in the order of the rows, as on one server. Actual: each shard draws the keys of its own rows.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, row_index integer)"
run_sql "INSERT INTO invoices (customer_id, row_index) VALUES (1, 0), (1, 1), (1, 2), (2, 3), (2, 4), (2, 5) RETURNING id"
assert_sql "row indexes" "0 1 2 3 4 5" "SELECT row_index FROM invoices ORDER BY id"
