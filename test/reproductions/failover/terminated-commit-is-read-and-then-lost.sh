#!/usr/bin/env bash
# Trigger: the primary's WAL senders stall, an operator terminates the backend of a write that waits for them, and the primary's host fails.
# Expected: no read returns a value that a later read lacks.
# Actual: a read returns the new value within the router's lease, and the old one after the failover. WITHOUT_TRIGGER=1 terminates nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --shards 1 --replicas 3 --routers "${ROUTER_COUNT:-1}" <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)"
primary_dsn=$(get_primary_dsns current)
open_client administrator "$primary_dsn"; open_client writer "$dsn"; open_client reader "$(get_cluster_status '.routers[-1].dsn')"
query_client administrator "SELECT pid FROM pg_stat_replication"; sender_pids=$result
for client in writer reader; do send_query $client "SELECT pg_sleep(0.3) FROM accounts WHERE customer_id = 1"; done # Opens two pooled connections.
for client in writer reader; do read_result $client; done
for pid in $sender_pids; do suspend_process "$pid"; done
send_query writer "UPDATE accounts SET balance = 1 WHERE customer_id = 1"
sleep 0.1
if has_trigger; then query_client administrator "SELECT pg_${SIGNAL:-terminate}_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query NOT LIKE '%pgrekey_lease%'"; fi
sleep 0.05
send_query reader "SELECT balance FROM accounts WHERE customer_id = 1"
sleep 0.3
fail_primary_host
read_result reader; first_balance=$result
read_result writer; write_result=$result
wait_until 30 try_sql "SELECT balance FROM accounts WHERE customer_id = 1" || fail_setup "no failover within 30 s: $result"
[[ $write_result == *ERROR* || $result == 1 ]] || report_fault "the acknowledged balance 1" "$result"
[[ $first_balance != 1 || $result == 1 ]] || report_fault "balance 1 after a read of 1" "$result; the writer got $write_result"
