#!/usr/bin/env bash
# Trigger: one controller crashes in phase provisioning, before the new shard has its first primary. The move is cut over and retired.
# Then the other two controllers lose their disks, and the operator follows operations.md: --force-new-cluster, and then, as the refusal
# says, `cluster restore`. In the control the controller stops before `reshard start`.
# Promise: "If a shard has seen a later map, commands are refused until you restore it."
# Expected: `cluster restore` brings back the row. Actual: it fails, and the serving shard's agent asks to move its data away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
while is_cluster_status '.controllers[2].is_leader'; do stop_nodes controller2; sleep 2; start_node controller2; wait_until_cluster_ready; done
[[ ! ${WITHOUT_TRIGGER:-} ]] || stop_nodes controller2
run_pgrekey reshard start --key tenant_id --shards 1
has_new_group() { grep -qs shard2_000 "$nodes_directory"/host?/inventory.json; }
wait_until 20 has_new_group || fail_setup "shard2_000 was not created"
[[ ${WITHOUT_TRIGGER:-} ]] || { kill -KILL "${node_pids[controller2]}"; stop_nodes controller2; }
run_move --shards 1
run_pgrekey reshard retire --yes
run_sql "INSERT INTO invoices VALUES (1, 1)"
continue_from_controller2
sleep 4
stop_nodes controller0 controller1 controller2
rm -rf "$nodes_directory"/controller[012]
start_nodes controller0 controller1 controller2
timeout_seconds=${RESTORE_TIMEOUT_SECONDS:-30} try_pgrekey cluster restore ||
    report_fault "cluster restore to finish" "$result; $(grep -ho '[^ "]* has data of another cluster[^"]*' "$work_directory"/host?.log | tail -n 1)"
wait_until 30 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row after the restore" "$result"
