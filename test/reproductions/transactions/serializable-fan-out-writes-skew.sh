#!/usr/bin/env bash
# Trigger: at a default of SERIALIZABLE, two overlapping updates of all shards each change the rows that the other's condition selects.
# Expected: one color remains, or the updates are refused. Actual: they swap the colors.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster <<<"CREATE TABLE marbles (customer_id bigint PRIMARY KEY, color text); INSERT INTO marbles VALUES (1, 'black'), (2, 'white')"
shard_dsn=$(find_row_shard current "SELECT FROM marbles WHERE customer_id = 1")
level_sql="SET default_transaction_isolation = serializable; SET lock_timeout = '20s'"
open_client holder "$dsn"; open_client painter "$dsn"
query_refusable_client painter "$level_sql; UPDATE marbles SET color = 'white' WHERE color = 'red'"
query_client holder "BEGIN; SELECT FROM marbles WHERE customer_id = 1 FOR UPDATE"
send_query painter "UPDATE marbles SET color = 'white' WHERE color = 'black'"
dsn=$shard_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted" || fail_setup "the first update does not wait"
run_sql "$level_sql" "UPDATE marbles SET color = 'black' WHERE color = 'white'"
query_client holder ROLLBACK
read_client_or_accept_refusal painter
assert_sql "count of colors" 1 "SELECT count(DISTINCT color) FROM marbles"
