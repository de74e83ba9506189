#!/usr/bin/env bash
# Trigger: one standby of an attached shard is promoted for a drill, and correctly ignored. The other standby then restarts, in under 1 s.
# Expected: the routers keep using the primary, which never stopped, and return the row that it acknowledged during the drill.
# Actual: one failed probe records the drill's server as the primary for good. The acknowledged row is missing, without an error.
# WITHOUT_TRIGGER=1 restarts no standby.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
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
set_synchronous_standbys "" 2 # With the setting, every statement hangs instead.
sleep 2
run_sql "INSERT INTO invoices VALUES (2)"
start_time=${EPOCHREALTIME/./}
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then stop_server 1 fast; sleep 0.3; start_stopped_server 1; fi
wait_for_synchronous_standby 0
absence_milliseconds=$(((${EPOCHREALTIME/./} - start_time) / 1000))
sleep 5
timeout_seconds=15 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || accept_refusal
assert_equal "after a standby's absence of $absence_milliseconds ms the rows" "1 2" "$result"
