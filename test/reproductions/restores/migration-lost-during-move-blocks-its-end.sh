#!/usr/bin/env bash
# Trigger: after the cutover, the new shard is restored without the segment of a migration, which the operator then repeats.
# Expected: the shard's changes of the new table and column reach the old layout, and `abort` finishes.
# Actual: the shard serves without the migration, or `abort` reports the repeated one as direct DDL.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=${RESTORED_SHARD:-shard2_000}
migration="ALTER TABLE invoices ADD note text DEFAULT 'none'; CREATE TABLE events (customer_id bigint, tenant_id bigint, name text)"
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_move --shards 1
take_base_backup $shard
run_sql "$migration" "SELECT current_user"; owner=$result
restore_without_later_wal $shard
wait_until 20 has_lost_migration $shard || report_fault "a remedy in the status" "$(get_cluster_status '.health.shards')"

dsn=$(get_shard_dsn $shard) run_sql "SET ROLE $owner" "$migration"
assert_pgrekey cluster acknowledge --shard $shard
timeout_seconds=5 wait_until 30 try_sql "SELECT note FROM invoices" || report_fault "an answer" "$result"
assert_pgrekey reshard verify
run_sql "UPDATE invoices SET note = 'paid'" "INSERT INTO events VALUES (1, 1, 'sent')" "UPDATE events SET name = 'paid'"
assert_pgrekey reshard abort
assert_sql "the note and the event" "paid paid" "SELECT note FROM invoices" "SELECT name FROM events"
