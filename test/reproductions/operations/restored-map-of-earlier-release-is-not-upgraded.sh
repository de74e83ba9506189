#!/usr/bin/env bash
# Trigger: the controllers of an earlier release ($PGREKEY_RELEASED) lose their disks, and all nodes restart with this release, as on rebuilt machines.
# A restore from that release's base backups has the same effect. WITHOUT_TRIGGER=1 restarts the controllers after the restore.
# Promise: "The leading controller then upgrades each shard, and logs any that it is waiting for. Routers accept clients when it has finished."
# Expected: the row is served, or the restore is refused. Actual: `cluster restore` succeeds, no upgrade starts, and every login hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operations/deployment.bash"
. "$(dirname "$0")/../operations/upgrade.bash"
use_first_release
start_deployment --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
sleep 2 # The leader copies the map to the shard.
stop_nodes router0 host0 host1 host2 controller0 controller1 controller2
rm -rf "${nodes_directory:?}"/controller[012]
PGREKEY=$new_binary
start_all_nodes
timeout_seconds=90 run_refusable_pgrekey cluster restore
if [[ ${WITHOUT_TRIGGER:-} ]]; then stop_nodes controller0 controller1 controller2; start_nodes controller0 controller1 controller2; fi
timeout_seconds=5 wait_until 40 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row within 40 s of the restore" "$result"
