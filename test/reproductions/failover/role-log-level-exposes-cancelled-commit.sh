#!/usr/bin/env bash
# Trigger: the writer's role has log_min_messages = error. The primary's WAL senders stall, an operator cancels the statement
# that waits for them, and the primary's host fails.
# Expected: no read returns a value that a later read lacks.
# Actual: the log does not grow, so another role's read through another router returns the write. WITHOUT_TRIGGER=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --shards 1 --replicas 3 --routers 2 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)"
run_on_layout current "CREATE ROLE batch LOGIN PASSWORD 'batch'; GRANT ALL ON accounts TO batch"
if has_trigger; then run_on_layout current "ALTER ROLE batch SET log_min_messages = error"; fi
writer_dsn=$(sed -E 's|//[^@]*@|//batch:batch@|' <<<"$dsn")
dsn=$writer_dsn wait_until 10 is_sql_true "SELECT true" || fail_setup "log in as batch: $result"
open_client administrator "$(get_primary_dsns current)"; open_client writer "$writer_dsn"; open_client reader "$(get_cluster_status '.routers[1].dsn')"
query_client administrator "SELECT pid FROM pg_stat_replication"; sender_pids=$result
for _ in 1 2 3; do for client in writer reader; do query_client $client "SELECT pg_sleep(0.1) FROM accounts WHERE customer_id = 1"; done; done

for pid in $sender_pids; do suspend_process "$pid"; done
send_query writer "UPDATE accounts SET balance = 1 WHERE customer_id = 1"
cancel_waiting_write() {
    query_client administrator "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query NOT LIKE '%pgrekey_lease%'"
    [[ $result == *t* ]]
}
wait_until 5 cancel_waiting_write || fail_setup "the write did not wait for the standbys"
sleep 0.05
send_query reader "SELECT balance FROM accounts WHERE customer_id = 1"
sleep 0.3
fail_primary_host
read_result reader; first_balance=$result
wait_until 30 try_sql "SELECT balance FROM accounts WHERE customer_id = 1" || fail_setup "no failover within 30 s: $result"
[[ $first_balance != 1 || $result == 1 ]] || report_fault "balance 1 after a read of 1" "$result"
