#!/usr/bin/env bash
# PostgreSQL 17 or later with sync_replication_slots, as docs/attach.md#failover recommends. After a planned switchover during a move,
# the former primary has an unsynchronized slot with the move's name, which stops its slot synchronization worker.
# Expected: a consumer's failover slot is copied to the standby. Actual: it is not, so the next failover loses it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=48MB hot_standby_feedback=on sync_replication_slots=on "primary_slot_name='standby'"
dsn=${admin_dsns[0]} run_sql "SELECT pg_create_physical_replication_slot('standby')" \
    "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
start_standby 1 0
dsn=${admin_dsns[1]} run_sql "SELECT pg_create_physical_replication_slot('standby')"
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
row_count=0
has_slot_copy() { # PRIMARY_INDEX STANDBY_INDEX SLOT_NAME_PATTERN
    run_sql "INSERT INTO invoices VALUES (0, $((++row_count)))"
    dsn=${admin_dsns[$1]} run_sql "SELECT pg_log_standby_snapshot()" "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE slot_name = 'consumer'"
    sleep 0.3
    dsn=${admin_dsns[$2]} is_sql_true "SELECT count(*) > 0 FROM pg_replication_slots WHERE slot_name ~ '$3' AND synced AND NOT temporary"
}
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    start_move --shards 1
    wait_until 50 has_slot_copy 0 1 . || fail_setup "the move's slot was not synchronized"
fi
switch_over 0 1
dsn=${admin_dsns[1]} run_sql "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding', failover => true)"
wait_until 50 has_slot_copy 1 0 consumer || report_fault "a copy of the consumer's slot on the standby" "none: $(grep -o 'ERROR.*' "$work_directory/server0/log" | tail -n 1)"
