#!/usr/bin/env bash
# Trigger: after a cutover and a write, the controllers and the new shard lose their disks. The old shard can lack the last writes.
# Expected: the restore of the map fails and names the missing shard, and succeeds with that write once the shard's disk is back.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
write_configuration; start_all_nodes
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 "${attach_flags[@]}" --shard "${mover_dsns[0]}"
dsn=$(get_cluster_status '.routers[0].dsn')
run_move --shards 1
run_sql "INSERT INTO invoices VALUES (1, 1)"
stop_nodes controller0 controller1 controller2 host0 host1 host2 router0
for pid_file in "$nodes_directory"/host?/shards/*/data/postmaster.pid; do
    kill -QUIT "$(head -n 1 "$pid_file")"; wait_until 20 test ! -f "$pid_file"
done
mv "$nodes_directory" "$work_directory/lost_nodes"
start_all_nodes
! try_pgrekey cluster attach "${attach_flags[@]}" --shard "${mover_dsns[0]}" && [[ $result == *shard2_000* ]] ||
    report_fault "an error that names shard2_000" "$result"
stop_nodes host0 host1 host2
rm -rf "$nodes_directory"/host?; mv "$work_directory"/lost_nodes/host? "$nodes_directory"
start_nodes host0 host1 host2
assert_pgrekey cluster attach "${attach_flags[@]}" --shard "${mover_dsns[0]}"
wait_until 30 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row" "$result"
