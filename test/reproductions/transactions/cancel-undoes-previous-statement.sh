#!/usr/bin/env bash
# Trigger: a transaction runs three updates of two shards, and pg_cancel_backend reaches one shard at the start of the third.
# One signal suffices. The script sends a burst, and pauses the other shard's backend meanwhile, only to hit that moment.
# Expected: the third update fails with 57014, or the committed transaction has every update on both shards.
# Actual: the signal fails the router's RELEASE of the second update's savepoint. The router takes it for a lock timeout, rolls back to that
# savepoint and repeats only the third update, so COMMIT succeeds without the second one on that shard. WITHOUT_TRIGGER=1 cancels nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)"
mapfile -t shard_dsns < <(get_primary_dsns current)
open_client first_shard "${shard_dsns[0]}"; open_client second_shard "${shard_dsns[1]}"; open_client writer "$dsn"
transfer_sql="UPDATE accounts SET balance = balance + CASE customer_id WHEN 1 THEN -1 ELSE 1 END WHERE customer_id IN (1, 2)"
backend_sql="SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
signal_count=0; if has_trigger; then signal_count=200000; fi
for _ in {1..15}; do
    query_client writer "UPDATE accounts SET balance = 0"
    query_client writer "BEGIN; $transfer_sql; $transfer_sql"
    query_client first_shard "$backend_sql"; first_pid=$result
    query_client second_shard "$backend_sql"; second_pid=$result
    suspend_process "$first_pid"
    send_query second_shard "SELECT count(pg_cancel_backend($second_pid)) FROM (SELECT generate_series(1, $signal_count)) AS signals"
    sleep 0.05
    send_query writer "$transfer_sql"
    read_result second_shard
    resume_processes
    read_result writer; update_result=$result
    send_query writer COMMIT; read_result writer
    [[ $update_result$result == *ERROR* ]] || assert_sql "the balances after three committed transfers to be" '-3 3' "SELECT balance FROM accounts ORDER BY customer_id"
    sleep 1.1 # For 1 s after a cancellation, the router runs equal statements in another way.
done
