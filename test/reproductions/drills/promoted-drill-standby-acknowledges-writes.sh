#!/usr/bin/env bash
# Trigger: an attached shard lists three servers, without allow_asynchronous_failover. An operator promotes one standby for a drill and clears its
# synchronous_standby_names, while the primary and the other standby keep running. docs/attach.md names this setting as an unchecked condition.
# Expected: the INSERT fails, or the primary has its row. Actual: the router acknowledges it on the drill's server alone.
# WITHOUT_TRIGGER=1 promotes nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1 2
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
run_sql "INSERT INTO invoices VALUES (1)"
if has_trigger; then dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" 2; fi
sleep 2
timeout_seconds=15 try_sql "INSERT INTO invoices VALUES (2)" || accept_refusal
dsn=${admin_dsns[0]} assert_sql "rows on the primary" "1 2" "SELECT customer_id FROM invoices ORDER BY 1"
