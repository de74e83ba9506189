#!/usr/bin/env bash
# Trigger: a synchronous attached shard has a second site with a standby and its cascading standby. That site is promoted for a drill, and
# correctly ignored. All controllers then lose their disks, and the operator restores the map with `cluster attach` and the same DSN.
# Promise: guarantees 1 and 2, operations.md#restoring-the-map. The primary commits through its own standby throughout.
# Expected: a refusal, or the row that the primary acknowledged during the drill.
# Actual: the restore records the drill's server as the primary. The acknowledged row is missing, without an error.
# WITHOUT_TRIGGER=1 promotes no standby.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0; start_standby 3 2
set_synchronous_standbys "ANY 1 (server0, server1, server2, server3)" 0 1 2 3
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2 3)"
run_sql "INSERT INTO invoices VALUES (1)"
sleep 1.5
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
    wait_for_synchronous_standby 2
fi
sleep 2
run_sql "INSERT INTO invoices VALUES (2)"
dsn=${admin_dsns[0]} wait_until 1 is_sql_true "SELECT count(*) = 2 FROM invoices" || fail_setup "the drill's server got the write"
run_pgrekey cluster down; rm -rf "$PGREKEY_DATA_DIR"
attach_shard_dsns "$(format_shard_dsn 0 1 2 3)"
sleep 3
timeout_seconds=15 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || accept_refusal
assert_equal "the rows" "1 2" "$result"
