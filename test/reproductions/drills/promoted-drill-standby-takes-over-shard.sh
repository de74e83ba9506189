#!/usr/bin/env bash
# Trigger: an attached shard lists three servers. An operator promotes one standby for a restore drill, while the primary keeps committing through the
# other, and afterwards rebuilds it as a standby. The controller has recorded the higher timeline, and never returns to the primary.
# Expected: after the drill, and at the latest after `cluster attach` is repeated, the routers serve the primary's rows.
# Actual: every login fails, and `attach` refuses the healthy primary as deposed. WITHOUT_TRIGGER=1 rebuilds the standby without promoting it.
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
if has_trigger; then dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"; fi
sleep 2
stop_server 2 immediate
rm -rf "$(get_data_directory 2)"
run_server_program pg_basebackup -N -c fast -d "${admin_dsns[0]}" -D "$(get_data_directory 2)"
configure_standby 2 0; start_stopped_server 2
sleep 2
try_pgrekey cluster attach --key customer_id --function modulo --role web=WEB_PASSWORD --shard "$(format_shard_dsn 0 1 2)" || true
attach_result=$result
sleep 2
timeout_seconds=15 try_sql "INSERT INTO invoices VALUES (3)" || report_fault "a write after the drill" "${result##*FATAL: }; attach: $attach_result"
