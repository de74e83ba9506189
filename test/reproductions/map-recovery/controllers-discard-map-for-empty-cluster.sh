#!/usr/bin/env bash
# Trigger: the controllers' machines reboot without their data volumes, so the three form a new, empty cluster. The operator mounts the
# volumes and restarts the controllers one at a time, as operations.md says, waiting for each.
# Promise: no disk was lost.
# Expected: the map on the three intact disks is used, or at least kept. Actual: each controller deletes its etcd directory to
# join the empty cluster as a learner. All three copies of the map are gone, and the intact shards are unusable.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
controllers=(controller0 controller1 controller2)
mount_volume() { rm -rf "${nodes_directory:?}/$1"; cp -a "$work_directory/volumes/$1" "$nodes_directory"; } # NAME; a new mount has a new disk ID
stop_nodes "${controllers[@]}"
mkdir "$work_directory/volumes"; mv "$nodes_directory"/controller? "$work_directory/volumes"
[[ ! ${WITHOUT_TRIGGER:-} ]] || for name in "${controllers[@]}"; do mount_volume $name; done
start_nodes "${controllers[@]}"
wait_until 15 restart_and_check_controllers || true
for name in "${controllers[@]}"; do
    stop_nodes $name
    [[ ${WITHOUT_TRIGGER:-} ]] || mount_volume $name
    start_node $name
    wait_until 15 restart_and_check_controllers || true
done
stop_nodes "${!node_pids[@]}"; start_all_nodes
timeout_seconds=5 wait_until 20 try_sql "SELECT count(*) FROM invoices" || true
[[ $result == 1 ]] || report_fault "row count 1" "$result; $(get_cluster_status '"epoch \(.epoch), \(.shards | length) shards"'); $(cat "$work_directory"/controller?.log | grep -c 'joined etcd as a learner') controllers discarded their data"
