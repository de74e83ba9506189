#!/usr/bin/env bash
# Trigger: the only standby of a synchronous attached shard is promoted for a drill, after synchronous_standby_names was cleared on both servers.
# Expected: the primary, which keeps committing, has the next row. Actual: the router acknowledges it on the drill's server alone.
# WITHOUT_TRIGGER=1 promotes nothing.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
run_sql "INSERT INTO invoices VALUES (1)"
set_synchronous_standbys "" 0 1
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
sleep 2
run_sql "INSERT INTO invoices VALUES (2)"
dsn=${admin_dsns[0]} assert_sql "rows on the primary" "1 2" "SELECT customer_id FROM invoices ORDER BY 1"
