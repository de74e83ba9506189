#!/usr/bin/env bash
# Trigger: one standby of a synchronous attached shard is promoted for a drill, and correctly ignored. Later pgrekey is restarted
# (`cluster down`, `cluster up`) while the primary is restarting, as after a reboot of both. The primary returns with all its data.
# Promise: guarantees 1 and 2; "An attached standby that was promoted for a drill took over a healthy shard" is listed as fixed.
# Expected: the routers return to the primary, and return the row that it acknowledged during the drill.
# Actual: the new leader records the drill's server as the primary for good. The acknowledged row is missing, without an error.
# WITHOUT_TRIGGER=1 restarts the primary for as long, but under the running leader.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1 2
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
run_sql "INSERT INTO invoices VALUES (1)"
sleep 0.5
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
set_synchronous_standbys "" 2
sleep 2
run_sql "INSERT INTO invoices VALUES (2)"
[[ ${WITHOUT_TRIGGER:-} ]] || run_pgrekey cluster down
stop_server 0 fast
[[ ${WITHOUT_TRIGGER:-} ]] || timeout_seconds=10 try_pgrekey cluster up || true
sleep 3
start_stopped_server 0
wait_for_synchronous_standby 0
run_pgrekey cluster up # The first one stops the cluster again at its timeout.
sleep 2
timeout_seconds=15 wait_until 30 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the rows" "1 2" "$result"
