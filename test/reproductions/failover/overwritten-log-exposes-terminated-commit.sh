#!/usr/bin/env bash
# Trigger: an attached primary's standard error is an existing file that was opened without O_APPEND, as by systemd's StandardError=file:PATH.
# Its WAL sender stalls, an operator terminates the backend of a write that waits for it, and the shard fails over.
# Expected: no read returns a value that a later read lacks.
# Actual: the warning overwrites the log of an earlier start, so the size stays the same and another router returns the write.
# WITHOUT_TRIGGER=1 opens the file with O_APPEND.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "GRANT pg_read_server_files TO mover" "SET ROLE web" \
    "CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)" "RESET ROLE" \
    "GRANT EXECUTE ON FUNCTION pg_read_file(text, bigint, bigint, boolean), pg_stat_file(text, boolean) TO mover"
start_standby 1 0
set_synchronous_standbys 'ANY 1 (server0, server1)' 0 1
stop_server 0 fast
log_path=$work_directory/server0/service.log
seq -f 'LOG: line %.0f of an earlier start' 5000 >"$log_path"; chmod 666 "$log_path"
if has_trigger; then exec {log_descriptor}<>"$log_path"; else exec {log_descriptor}>>"$log_path"; fi
run_server_program pg_ctl start -D "$(get_data_directory 0)" -o "-p $(get_port 0) -h 127.0.0.1 -k ''" >&"$log_descriptor" 2>&1
wait_for_synchronous_standby 0
run_refusable_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 2 --port "$(find_free_port)" --role web=WEB_PASSWORD \
    --shard "$(format_shard_dsn 0 1)"
dsn=$(get_cluster_status '.routers[1].dsn')
open_client administrator "${admin_dsns[0]}"; open_client writer "$(get_cluster_status '.routers[0].dsn')"; open_client reader "$dsn"
query_client administrator "SELECT pid FROM pg_stat_replication"; sender_pid=$result
for _ in 1 2 3; do for client in writer reader; do query_client $client "SELECT pg_sleep(0.1) FROM accounts WHERE customer_id = 1"; done; done

suspend_process "$sender_pid"
send_query writer "UPDATE accounts SET balance = 1 WHERE customer_id = 1"
terminate_waiting_write() {
    query_client administrator "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'web' AND query NOT LIKE '%pgrekey_lease%'"
    [[ $result == *t* ]]
}
wait_until 5 terminate_waiting_write || fail_setup "the write did not wait for the standby"
sleep 0.05
send_query reader "SELECT balance FROM accounts WHERE customer_id = 1"
sleep 0.3
kill -KILL "$sender_pid"; stop_server 0 immediate
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
start_standby 2 1
set_synchronous_standbys 'ANY 1 (server0, server2)' 1
read_result reader; first_balance=$result
wait_until 30 try_sql "SELECT balance FROM accounts WHERE customer_id = 1" || fail_setup "no failover within 30 s: $result"
[[ $first_balance != 1 || $result == 1 ]] || report_fault "balance 1 after a read of 1" "$result"
