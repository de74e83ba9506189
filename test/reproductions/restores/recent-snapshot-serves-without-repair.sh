#!/usr/bin/env bash
# Trigger: the only replica of a shard gets a crash-consistent snapshot. A write to a reference table is acknowledged just after it, and the
# server fails and starts from the snapshot. WITHOUT_TRIGGER=1 waits until the leader has stored a later WAL position.
# Expected: the shard is repaired, so both shards have the rate 2. Actual: the shard is `healthy` and serves the rate 1 without a warning.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
start_cluster --reference-table currencies <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
    CREATE TABLE currencies (code text PRIMARY KEY, rate integer)"
run_sql "INSERT INTO invoices VALUES (1), (2)" "INSERT INTO currencies VALUES ('EUR', 1)"
read -r agent_pid postmaster_pid data_directory < <(get_cluster_status '.shards[0].replicas[0] as $replica
    | "\(.agents[] | select(.name == $replica.host).pid) \($replica.pid) \($replica.data_directory)"')
controller_pids=$(get_cluster_status '.controllers[].pid')
wait_for_stored_position
open_client writer "$dsn"; query_client writer "UPDATE currencies SET rate = 1"
for pid in $postmaster_pid $(pgrep -P "$postmaster_pid"); do suspend_process "$pid" || true; done
cp -a "$data_directory" "$work_directory/snapshot"
# The suspended controllers stand for the interval between two probes, so that the result does not depend on their phase.
[[ ${WITHOUT_TRIGGER:-} ]] || kill -STOP $controller_pids
resume_processes
read -ra suspended_pids <<<"${controller_pids//$'\n'/ }"
query_client writer "UPDATE currencies SET rate = 2"
[[ ! ${WITHOUT_TRIGGER:-} ]] || wait_for_stored_position
suspend_process "$agent_pid"
run_server_program pg_ctl stop -m immediate -D "$data_directory" >/dev/null
rm -rf "$data_directory" "$work_directory/snapshot/postmaster.pid"; mv "$work_directory/snapshot" "$data_directory"
resume_processes
timeout_seconds=5 wait_until 40 try_sql "SELECT customer_id, rate FROM invoices, currencies ORDER BY 1" || report_fault "an answer" "$result"
[[ $result == "1|2 2|2" ]] || report_fault "the rates 1|2 2|2" "$result with the states $(get_cluster_status '[.health.shards[].state] | join(", ")')"
