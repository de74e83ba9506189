#!/usr/bin/env bash
# Trigger: one controller is down during the cutover and the retirement. Later the other two lose their disks, and the operator uses
# --force-new-cluster while the hosts are down too. Commands raise the old map's epoch to that of the lost one; each `reshard throttle` adds one.
# The hosts return, and the operator aborts the move that the status shows, and cleans up. WITHOUT_TRIGGER=1 runs no such commands.
# Expected: the writes after the retirement, or an error. Actual: the old map is never noticed, abort reopens the retired shard,
# the router serves its old rows, and cleanup deletes the only copy of the later writes.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
new_binary=$PGREKEY
[[ ! ${NEEDS_UPGRADE:-} ]] || PGREKEY=${PGREKEY_RELEASED:?must name the binary of release 0.1.0}
start_deployment --replicas 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1, 100) n;
SQL
start_move --shards 1
stop_nodes controller2
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "UPDATE invoices SET amount = 1" "INSERT INTO invoices VALUES (101, 101, 1)"
lost_epoch=$(get_cluster_status .epoch)
stop_nodes controller0 controller1 host0 host1 host2 router0
kill_postmasters
rm -rf "$nodes_directory"/controller[01]
PGREKEY=$new_binary
start_nodes controller0 controller1
start_node controller2 --force-new-cluster
if [[ ${IS_KILLED:-} ]]; then # When its client port opens, etcd has logged the removal of the other members, but has not committed it.
    deadline=$((SECONDS + 30))
    until { : <>"/dev/tcp/$network.12/12501"; } 2>/dev/null; do ((SECONDS < deadline)) || fail_setup "etcd did not start"; done
    { kill -KILL "${node_pids[controller2]}"; wait "${node_pids[controller2]}"; } &>/dev/null || true
fi
wait_until 30 restart_and_check_controllers || fail_setup "the controllers did not start"
command_count=0
while [[ ! ${WITHOUT_TRIGGER:-} ]] && (($(get_cluster_status .epoch) < lost_epoch)); do
    try_pgrekey reshard throttle --max-rate "$((++command_count + 100))MB/s" || { [[ $result == *'out of date'* ]] && break; fail_setup "throttle: $result"; }
    ((command_count < 500)) || fail_setup "the epoch is below $lost_epoch after $command_count commands"
done
start_nodes host0 host1 host2 router0
wait_until 20 is_cluster_ready || true
timeout_seconds=30 try_pgrekey reshard abort || { [[ $result == *'out of date'* ]] && accept_refusal; fail_setup "abort: $result"; }
try_pgrekey reshard cleanup --yes || accept_refusal
timeout_seconds=15 try_sql "SELECT count(*), sum(amount) FROM invoices" || true
assert_equal "after $command_count commands, abort and cleanup the row count and sum" "101|101" "$result"
