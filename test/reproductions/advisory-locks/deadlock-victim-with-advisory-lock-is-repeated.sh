#!/usr/bin/env bash
# Checks a time limit.
# Trigger: a holder of an advisory lock runs an UPDATE on two shards, which waits for a row lock whose owner then requests the advisory lock.
# Expected: one of them fails after about 1 s. WITHOUT_TRIGGER=1 gives the UPDATE a shard key.
# Actual: if the holder is the victim, the router repeats its statement for 10 s and keeps its lock. The victim is random, so there are 10 rounds.
# shellcheck disable=SC2154 # lib.sh assigns the variables.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<'CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int);'
run_sql "INSERT INTO accounts VALUES (1, 0), (2, 0)"
open_client holder "$dsn"; open_client writer "$dsn"
for _ in {1..10}; do
    query_client holder "BEGIN; SELECT pg_advisory_xact_lock(5)"
    query_client writer "BEGIN; UPDATE accounts SET balance = 2 WHERE customer_id = 1"
    start_time=$SECONDS
    send_query holder "UPDATE accounts SET balance = 1 ${WITHOUT_TRIGGER:+WHERE customer_id = 1}; ROLLBACK"
    send_query writer "SELECT pg_advisory_xact_lock(5); ROLLBACK"
    read_result writer; read_result holder
    ((SECONDS - start_time < 6)) || report_fault "the deadlock to end within 6 s" "$((SECONDS - start_time)) s and $result"
done
