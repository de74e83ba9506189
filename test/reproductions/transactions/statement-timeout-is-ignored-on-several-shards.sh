#!/usr/bin/env bash
# A session has statement_timeout = 2s. Its UPDATE without a shard key waits 7 s for a row lock.
# Expected: 57014 after 2 s, and no change. Actual: the router repeats the statement every 0.5 to 1.5 s, each time with a new timeout, and it commits after 7 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10), (2, 20)"
condition="balance = 10"
has_trigger || condition="customer_id = 1"
update_behind_row_lock "SET statement_timeout = '2s'" "$condition"
assert_sql "the balance after a timed-out UPDATE to be" 10 "SELECT balance FROM accounts WHERE customer_id = 1"
