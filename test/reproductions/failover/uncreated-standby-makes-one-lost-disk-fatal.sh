#!/usr/bin/env bash
# Trigger: a move is provisioned, cut over and retired while the agent of one standby's host is suspended.
# The new shard's primary then loses its data directory, and every agent runs again.
# Expected: the cutover or the retirement waits for the third replica, or the shard serves its rows again. Actual: it elects no primary.
# WITHOUT_TRIGGER=1 lets the third replica join before the loss.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1), (2, 2)"
get_new_primary() { get_cluster_status ".shards[] | select(.name == \"shard2_000\") | .replicas[] | select(.role == \"primary\").$1"; } # FIELD
find_new_primary_host() { primary_host=$(get_new_primary host); [[ $primary_host ]]; }
are_replicas_ready() { [[ $(get_cluster_status '[.shards[] | select(.name == "shard2_000").replicas[].is_ready] | all') == true ]]; }

old_primary_host=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')
declare -A agent_pids
for host in $(get_cluster_status '.agents[].name'); do agent_pids[$host]=$(get_cluster_status ".agents[] | select(.name == \"$host\").pid"); done
for host in "${!agent_pids[@]}"; do [[ $host == "$old_primary_host" ]] || suspend_process "${agent_pids[$host]}"; done
"$PGREKEY" reshard start --key tenant_id --shards 1 &>/dev/null &
wait_until 40 find_new_primary_host || fail_setup "the new shard has no hosts"
for host in "${!agent_pids[@]}"; do [[ $host == "$old_primary_host" || $host == "$primary_host" ]] || absent_host=$host; done
for host in "${!agent_pids[@]}"; do [[ $host == "$absent_host" ]] || kill -CONT "${agent_pids[$host]}"; done
wait_until 45 is_move_status '.phase == "streaming"' || exit_with 0 "the move waits for the third replica"
timeout_seconds=30 try_pgrekey reshard cutover || exit_with 0 "the cutover waits for the third replica: $result"
timeout_seconds=30 try_pgrekey reshard retire --yes || exit_with 0 "the retirement waits for the third replica: $result"
run_sql "INSERT INTO invoices VALUES (3, 3)"
postmaster_pid=$(get_new_primary pid) data_directory=$(get_new_primary data_directory)
[[ $postmaster_pid -gt 1 && $data_directory == "$PGREKEY_DATA_DIR"/* ]] || fail_setup "invalid primary $postmaster_pid in $data_directory"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    resume_processes
    wait_until 45 are_replicas_ready || fail_setup "the third replica did not join"
fi

suspend_process "${agent_pids[$primary_host]}"
kill -KILL "$postmaster_pid" $(pgrep -P "$postmaster_pid") 2>/dev/null
rm -rf "$data_directory"
resume_processes
timeout_seconds=5 wait_until 30 is_sql_true "SELECT count(*) = 3 FROM invoices" || report_fault "3 rows within 30 s" "$result"
