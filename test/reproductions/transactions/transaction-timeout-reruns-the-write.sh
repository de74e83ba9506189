#!/usr/bin/env bash
# A session has transaction_timeout = 2s (PostgreSQL 17 and later). Its one-shard UPDATE waits 7 s for a row lock.
# Expected: 25P04 after 2 s, and no change. Actual: the router takes the FATAL error for a failover, runs the UPDATE again, and it commits after 7 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10), (2, 20)"
setting=transaction_timeout
has_trigger || setting=statement_timeout
run_refusable_sql "SET $setting = '2s'"
update_behind_row_lock "SET $setting = '2s'" "customer_id = 1"
assert_sql "the balance after a timed-out UPDATE to be" 10 "SELECT balance FROM accounts WHERE customer_id = 1"
