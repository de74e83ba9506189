#!/usr/bin/env bash
# A planned switchover of an attached shard during a move, within the conditions of docs/attach.md#failover. Then `abort` and `detach`.
# Promise: no slot of the move remains on the serving shards, also after a failover.
# Expected: no server of the shard has a replication slot. Actual: the former primary keeps the move's slot, and retains all WAL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=48MB hot_standby_feedback=on
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id))"
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
run_sql "INSERT INTO invoices VALUES (1, 1, 100), (2, 2, 50)"
start_move
[[ ${WITHOUT_TRIGGER:-} ]] || switch_over 0 1
assert_pgrekey reshard verify
assert_pgrekey reshard abort
assert_sql total 150 "SELECT sum(total) FROM invoices"
assert_pgrekey cluster detach --yes
for index in 0 1; do
    dsn=${admin_dsns[index]} wait_until 10 is_sql_true "SELECT count(*) = 0 FROM pg_replication_slots" && continue
    dsn=${admin_dsns[index]} run_sql "SELECT slot_name || ' (wal_status ' || wal_status || ')' FROM pg_replication_slots"
    report_fault "no replication slot on server $index after abort and detach" "$result"
done
