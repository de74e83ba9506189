#!/usr/bin/env bash
# Trigger: 44 workers of one customer each hold an advisory lock of their own job, and wait for that customer's row lock.
# Expected: only that customer's statements are delayed, as they are without the advisory locks.
# Actual: the updates of other customers wait for 10 s and get 53300. The pool counts a holder's connection for no tenant,
# so the blocked customer takes every connection for writes.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"

start_cluster --shards 1 <<<'CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);'
run_sql "INSERT INTO accounts (customer_id) VALUES (1), (2)"
blocked_update='UPDATE accounts SET balance = balance + 1 WHERE customer_id = 1'
lock_statement='SELECT pg_advisory_lock(:client_id);'
[[ ! ${WITHOUT_TRIGGER:-} ]] || lock_statement='SELECT 1;'
printf '%s\n' "$lock_statement" '\sleep 3 s' "$blocked_update;" >"$work_directory/load.sql"

open_client owner "$dsn"
query_client owner "BEGIN; $blocked_update"
PGSSLMODE=disable "$POSTGRES_BIN/pgbench" -n -c 44 -t 1 -f "$work_directory/load.sql" "$dsn" &>"$work_directory/load.log" &
count_lock_waiters() { run_on_layout current "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"; }
has_lock_waiters() { query_client owner 'SELECT 1'; count_lock_waiters; ((result >= 25)); }
wait_until 20 has_lock_waiters || fail_setup "only $result workers wait for the row lock"
sleep 2
count_lock_waiters
waiter_count=$result
timeout_seconds=15 try_sql 'UPDATE accounts SET balance = balance + 1 WHERE customer_id = 2' ||
    report_fault "the update of another customer to succeed" "$result, while $waiter_count backends waited for the row lock"
