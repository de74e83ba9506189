#!/usr/bin/env bash
# Trigger: a pg_basebackup of a standby is started elsewhere, as in any restore test, with only its listen address changed. It contains
# the standby's primary_conninfo, password file and CA, so it takes the standby's name and slot whenever that one is disconnected.
# Both standbys then restart, and afterwards the primary's host is lost. No disk but the primary's is lost.
# Promise: acknowledged only after half of the replicas flushed it.
# Expected: the INSERT waits for a standby, or survives. Actual: the restored copy acknowledges it, so neither standby
# has it. The watermark has followed the copy too, so the election never ends; within 250 ms it would lose the row instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
unset PGPASSWORD # It would override the password file in the backup.
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
install -d -m 777 "$work_directory/server0"
run_server_program pg_basebackup --checkpoint=fast -D "$work_directory/server0/data" -d "$(get_replica_field standby dsn)"
[[ ! ${IS_CLONE:-} ]] || cp -a "$(get_replica_field standby data_directory)/../pgpass" "$work_directory/server0"
[[ ${WITHOUT_TRIGGER:-} ]] || run_server_program pg_ctl start -D "$work_directory/server0/data" -l "$work_directory/server0/log" \
    -o "-h '' -k '$work_directory/server0'" >/dev/null || { result="the copy does not start"; accept_refusal; }

read -r primary_host primary_pid < <(get_cluster_status '.shards[0].replicas[] | select(.role == "primary") | "\(.host) \(.pid)"')
standby_hosts=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").host')
standby_pids=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").pid')
stop_nodes $standby_hosts
kill -INT $standby_pids
sleep 2
primary_pids=("${node_pids[$primary_host]}" "$primary_pid" $(pgrep -P "$primary_pid"))
is_acknowledged=true; timeout_seconds=3 try_sql "INSERT INTO invoices VALUES (2)" || is_acknowledged=false
{ kill -KILL "${primary_pids[@]}" $(pgrep -P "$primary_pid"); wait "${node_pids[$primary_host]}"; } &>/dev/null || true
start_nodes $standby_hosts
timeout_seconds=5 wait_until 25 try_sql "SELECT count(*) FROM invoices WHERE customer_id = 2" || report_fault "a failover after an INSERT with is_acknowledged=$is_acknowledged" "$result"
! $is_acknowledged || assert_equal "row count of the acknowledged INSERT" 1 "$result"
