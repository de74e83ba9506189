#!/usr/bin/env bash
# A session has idle_in_transaction_session_timeout = 2s. Its transaction writes on one shard, and then runs short statements on another for 4 s, without ever idling.
# Expected: the transaction commits. Actual: the first shard ends its part as idle, and the client gets 40001 on every attempt.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 0), (2, 0)"
second_customer=2
has_trigger || second_customer=1
statements=("SET idle_in_transaction_session_timeout = '2s'" BEGIN "UPDATE accounts SET balance = 1 WHERE customer_id = 1")
for index in {1..20}; do statements+=("UPDATE accounts SET balance = balance + 1 WHERE customer_id = $second_customer AND pg_sleep(0.2) IS NOT NULL"); done
run_refusable_sql "${statements[@]}" COMMIT
