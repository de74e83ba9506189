#!/usr/bin/env bash
# Trigger: one controller misses a whole move, the other two lose their disks, and the operator continues with --force-new-cluster.
# Expected: commands are refused with the remedy, and `cluster restore` brings back the writes after the retirement.
# Actual: the controllers act on the old map.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
stop_nodes controller2
run_move --shards 1
run_pgrekey reshard retire --yes
run_sql "INSERT INTO invoices VALUES (1, 1)"
continue_from_controller2
is_start_refused() { ! timeout_seconds=20 try_pgrekey reshard start --key customer_id,tenant_id --shards 1 && [[ $result == *"cluster restore"* ]]; }
wait_until 30 is_start_refused || report_fault "a refusal that names cluster restore" "$result"
stop_nodes controller0 controller1 controller2
rm -rf "$nodes_directory"/controller[012]
start_nodes controller0 controller1 controller2
timeout_seconds=90 assert_pgrekey cluster restore
wait_until 30 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row after the restore" "$result"
