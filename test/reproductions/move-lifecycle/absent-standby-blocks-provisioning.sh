#!/usr/bin/env bash
# Trigger: the agent of a host that gets only a standby of the new shard is suspended before `reshard start`.
# Expected: the move finishes with the other two replicas, and the third joins later. Actual: the move stays in `provisioning`.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1), (2, 2)"
find_new_primary_host() {
    primary_host=$(get_cluster_status '.shards[] | select(.layout == "target") | .replicas[] | select(.role == "primary").host')
    [[ $primary_host ]]
}
get_agent_pid() { get_cluster_status ".agents[] | select(.name == \"$1\").pid"; } # HOST

# Until their agents continue, the new shard has its hosts and no standby.
old_primary_host=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')
declare -A agent_pids
for host in $(get_cluster_status '.agents[].name'); do agent_pids[$host]=$(get_agent_pid "$host"); done
for host in "${!agent_pids[@]}"; do [[ $host == "$old_primary_host" ]] || suspend_process "${agent_pids[$host]}"; done
"$PGREKEY" reshard start --key tenant_id --shards 1 &>/dev/null &
wait_until 40 find_new_primary_host || fail_setup "the new shard has no hosts"
for host in "${!agent_pids[@]}"; do [[ $host == "$old_primary_host" || $host == "$primary_host" ]] || absent_host=$host; done
for host in "${!agent_pids[@]}"; do [[ $host == "$absent_host" ]] || kill -CONT "${agent_pids[$host]}"; done

wait_until 45 is_move_status '.phase == "streaming"' || report_fault "phase streaming" "$(get_move_status '"phase \(.phase)"')"
assert_pgrekey reshard cutover
assert_sql "row count" 2 "SELECT count(*) FROM invoices"
resume_processes
are_replicas_ready() { [[ $(get_cluster_status '[.shards[].replicas[].is_ready] | length == 6 and all') == true ]]; }
wait_until 45 are_replicas_ready || report_fault "6 ready replicas" "$(get_cluster_status '[.shards[].replicas[].is_ready] | tostring')"
