#!/usr/bin/env bash
# After the cutover to an attached target, and before `retire`, the operator adds a standby to the target, and passes its
# address by `cluster attach` with the targets' file. Later the target switches over to that standby.
# Promise: repeating attach changes addresses.
# Expected: the routers follow the new primary. Actual: no command accepts the address; all rows are unavailable and `abort` waits.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=48MB
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id))"
write_targets() { # INDEX...
    echo "{shards: [\"$(format_shard_dsn "$@")\"], roles: [{name: web, password: web}], allow_asynchronous_failover: true}" >"$work_directory/targets.yaml"
}
write_targets 1
run_move --targets "$work_directory/targets.yaml"
run_sql "INSERT INTO invoices VALUES (1, 1, 100)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || run_pgrekey reshard retire --yes
start_standby 2 1
set_synchronous_standbys "ANY 1 (server1, server2)" 1 2
wait_for_synchronous_standby 1
write_targets 1 2
try_pgrekey cluster attach --file "$work_directory/targets.yaml" || true; attach_result=$result
try_pgrekey reshard start --key tenant_id --targets "$work_directory/targets.yaml" || true
switch_over 1 2
timeout_seconds=15 try_sql "SELECT total FROM invoices WHERE tenant_id = 1" || true
assert_equal total 100 "${result/#ERROR/after \"$attach_result\": ERROR}"
