#!/usr/bin/env bash
# Trigger: one standby of a synchronous attached shard is down, and the primary is lost. The operator promotes the other standby,
# which has every commit, and clears its synchronous_standby_names. WITHOUT_TRIGGER=1 keeps the third server running.
# Expected: the promoted server is followed, at the latest "after `cluster attach`" (attach.md#failover).
# Actual: it is not followed, and the repeated `cluster attach` is refused without the waiver. Release 0.3.0 follows it within 1 s.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=64MB
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1 2; wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
[[ ${WITHOUT_TRIGGER:-} ]] || stop_server 2 fast
run_sql "INSERT INTO invoices VALUES (1)"
stop_server 0 fast; sleep 1.1
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" 1
can_write() { timeout_seconds=3 try_sql "INSERT INTO invoices VALUES (2) ON CONFLICT DO NOTHING"; }
wait_until 8 can_write && exit
assert_pgrekey cluster attach --role web=WEB_PASSWORD --shard "$(format_shard_dsn 0 1 2)"
wait_until 8 can_write || report_fault "a write" "$result"
