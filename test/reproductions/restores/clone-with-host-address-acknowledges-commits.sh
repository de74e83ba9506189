#!/usr/bin/env bash
# Trigger: both standbys' hosts are down. A clone of one starts with that host's address and a copy of its disk, as in a restore test,
# and is then discarded. The primary's host is lost, and both standbys return with their own disks. WITHOUT_TRIGGER=1 does not start the clone.
# The clone is indistinguishable from the host, so two disks are lost. Expected: the INSERT waits or survives, or the shard elects nobody,
# and has the row once the primary's host is back.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
kill_host() { # NAME POSTMASTER_PID
    { kill -KILL "${node_pids[$1]}" "$2" $(pgrep -P "$2"); wait "${node_pids[$1]}"; } &>/dev/null || true
    unset "node_pids[$1]"
}
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
read -r primary_host primary_pid primary_dsn < <(get_cluster_status '.shards[0].replicas[] | select(.role == "primary") | "\(.host) \(.pid) \(.dsn)"')
mapfile -t standby_hosts < <(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").host')
standby_pids=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").pid')
cloned_host=${standby_hosts[0]}
stop_nodes "${standby_hosts[@]}"
kill -INT $standby_pids
has_only_primary() { [[ $(list_postmaster_pids) == "$primary_pid" ]]; }
wait_until 15 has_only_primary || fail_setup "the standbys did not stop"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    mv "$nodes_directory/$cloned_host" "$work_directory/original_disk"
    cp -a "$work_directory/original_disk" "$nodes_directory/$cloned_host"
    start_node "$cloned_host"
    dsn=$primary_dsn wait_until 15 is_sql_true "SELECT count(*) > 0 FROM pg_stat_replication WHERE sync_state <> 'async'" || true
fi
is_acknowledged=true; timeout_seconds=3 try_sql "INSERT INTO invoices VALUES (2)" || is_acknowledged=false
[[ ! ${WAITS_FOR_PROBES:-} ]] || sleep 3
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    clone_pid=$(list_postmaster_pids | grep -vx "$primary_pid") || fail_setup "the clone has no postmaster"
    kill_host "$cloned_host" "$clone_pid"
    mv "$nodes_directory/$cloned_host" "$work_directory/cloned_disk"; mv "$work_directory/original_disk" "$nodes_directory/$cloned_host"
fi
kill_host "$primary_host" "$primary_pid"
start_nodes "${standby_hosts[@]}"
count_sql="SELECT count(*) FROM invoices WHERE customer_id = 2"
$is_acknowledged || exit_with 0 "the INSERT waited for a standby"
timeout_seconds=5 wait_until 10 try_sql "$count_sql" && { assert_equal "row count of the acknowledged INSERT" 1 "$result"; exit 0; }
start_node "$primary_host"
timeout_seconds=5 wait_until 40 try_sql "$count_sql" || report_fault "a primary after the return of its host" "$result"
assert_equal "row count of the acknowledged INSERT" 1 "$result"
