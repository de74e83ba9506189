#!/usr/bin/env bash
# Trigger: after a move between attached servers and `retire`, pgrekey and both servers restart, and the servers get each other's address, as pods or DHCP clients can.
# Expected: an error, or the current total. Actual: the leader takes the retired server for a restored backup of the new shard and renames it.
# It serves the rows from before the retirement, and acknowledges writes that are gone when the addresses are corrected.
# WITHOUT_TRIGGER=1 restarts both at their own addresses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
restart_servers() {
    stop_server 0 fast; stop_server 1 fast
    [[ ${WITHOUT_TRIGGER:-} ]] || admin_dsns=("${admin_dsns[1]}" "${admin_dsns[0]}")
    start_stopped_server 0; start_stopped_server 1
    sleep 5
}
start_server 0; start_server 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1, 100)"
echo "{shards: [\"$(format_shard_dsn 1)\"], roles: [{name: web, password: web}], allow_asynchronous_failover: true}" >"$work_directory/targets.yaml"
run_move --targets "$work_directory/targets.yaml"
run_pgrekey reshard retire --yes
run_sql "UPDATE invoices SET total = 200 WHERE tenant_id = 1"
sleep 20 # The copy of the last map has reached the new shard.
run_pgrekey cluster down
restart_servers
try_pgrekey cluster up || true; sleep 5
timeout_seconds=15 try_sql "SELECT total FROM invoices WHERE tenant_id = 1" || exit_with 0 "the router answers with an error"
assert_equal total 200 "$result"
