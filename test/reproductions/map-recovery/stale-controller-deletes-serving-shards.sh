#!/usr/bin/env bash
# Trigger: one controller stops just after `reshard start`, before the leader has created the new shards' groups. (The window is one commit on an
# old shard. A lock, as of REINDEX DATABASE, delays that commit here.) The move is cut over and retired. Then the other two controllers lose their disks, and the
# operator follows operations.md with --force-new-cluster. In the control the controller stops before `reshard start`.
# Promise: "If a shard has seen a later map, commands are refused until you restore it"; "`cleanup` is the only command that deletes shards".
# Expected: `cluster restore` brings back the row. Actual: without any command, the agents delete every replica of the serving shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
while is_cluster_status '.controllers[2].is_leader'; do stop_nodes controller2; sleep 2; start_node controller2; wait_until_cluster_ready; done
[[ ! ${WITHOUT_TRIGGER:-} ]] || stop_nodes controller2
open_client maintenance "$(get_primary_dsns current)"
query_client maintenance "BEGIN; LOCK TABLE pgrekey.map_copy IN SHARE MODE"
run_pgrekey reshard start --key tenant_id --shards 1
sleep 0.3
[[ ${WITHOUT_TRIGGER:-} ]] || stop_nodes controller2
query_client maintenance COMMIT
run_move --shards 1
run_pgrekey reshard retire --yes
run_sql "INSERT INTO invoices VALUES (1, 1)"
count_replicas() { find "$nodes_directory"/host?/shards -maxdepth 1 -name shard2_000 | wc -l; }
assert_equal "replica count of shard2_000 before the loss" 3 "$(count_replicas)"
continue_from_controller2
sleep 4
[[ $(count_replicas) == 3 ]] || report_fault "3 replicas of the serving shard2_000" "$(count_replicas); $(grep -h 'deleted the instance' "$work_directory"/host?.log)"
stop_nodes controller0 controller1 controller2
rm -rf "$nodes_directory"/controller[012]
start_nodes controller0 controller1 controller2
timeout_seconds=90 assert_pgrekey cluster restore
wait_until 30 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row after the restore" "$result"
