#!/usr/bin/env bash
# Trigger: routers queue the lookup entries of a suspended new shard, and it returns while the leading controller is suspended.
# Expected: the next leader completes the index, so that every lookup finds its row and the move retires. Actual: the writes fail after 10 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/absentshard.bash"
start_customer_move
assert_pgrekey reshard cutover --percent 50
leader_pid=$(get_cluster_status '.controllers[] | select(.is_leader).pid')
((leader_pid > 1)) || fail_setup "invalid leader_pid $leader_pid"
suspend_new_shard -1
insert_customers 501 600

shard_pids=("${suspended_pids[@]}")
suspend_process "$leader_pid"
kill -CONT "${shard_pids[@]}" 2>/dev/null || true
insert_customers 601 650
assert_lookups 650
has_new_leader() { [[ $(get_cluster_status "any(.controllers[]; .is_leader and .pid != $leader_pid)") == true ]]; }
wait_until 30 has_new_leader || fail_setup "no other controller leads"
assert_pgrekey reshard cutover
resume_processes
assert_pgrekey reshard retire --yes
assert_lookups 650
