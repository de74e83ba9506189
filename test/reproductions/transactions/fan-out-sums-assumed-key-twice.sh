#!/usr/bin/env bash
# Trigger: between the snapshots of an aggregate of all rows, a value of a key under --assume-unique leaves one shard and is inserted on the other.
# Expected: the row counts at most once. Actual: twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-unique all <<<"CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, amount int)"
run_sql "INSERT INTO invoices VALUES (1, 1, 0), (2, 2, 0), (7, 1, 10)"
early_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 1") late_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 2")
open_fan_out_clients
read_around_writes "SELECT sum(amount) AS marker FROM invoices" \
    "DELETE FROM invoices WHERE id = 7 AND customer_id = 1; INSERT INTO invoices VALUES (7, 2, 10)"
assert_equal "the sum" 10 "$result"
