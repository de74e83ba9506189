#!/usr/bin/env bash
# Trigger: a shard is restored without the segment of a migration. SHARD_COUNT=1 leaves no shard that has the migration.
# Expected: the shard stays closed until the migration is repeated by the remedy in the status. Actual: it accepts a row that the migration forbids.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=shard1_000
migration="ALTER TABLE invoices ADD CHECK (total > 0), ADD note text DEFAULT 'none';
    CREATE TABLE events (id bigserial, customer_id bigint, PRIMARY KEY (id, customer_id))"
start_cluster --shards "${SHARD_COUNT:-2}" "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total integer)"
run_sql "INSERT INTO invoices VALUES (1, 10), (2, 20)"
dsn=$(get_shard_dsn $shard) run_sql "SELECT min(customer_id) FROM invoices"; customer_id=$result
take_base_backup $shard
run_sql "$migration" "SELECT current_user"; owner=$result
run_sql "INSERT INTO events (customer_id) SELECT 3 - $customer_id FROM generate_series(1, 5)"

restore_without_later_wal $shard
wait_until 15 has_lost_migration $shard && is_closed=1 || is_closed=''
! timeout_seconds=2 try_sql "UPDATE invoices SET total = -1 WHERE customer_id = $customer_id" || report_fault "no negative total" "a committed update"
[[ $is_closed ]] || report_fault "a remedy in the status" "$(get_cluster_status '.health.shards[0]')"

! try_pgrekey cluster acknowledge --shard $shard && [[ $result == *"still lacks"*events* ]] || report_fault "the missing table events" "$result"
dsn=$(get_shard_dsn $shard) run_sql "SET ROLE $owner" "$migration"
assert_pgrekey cluster acknowledge --shard $shard
timeout_seconds=5 wait_until 30 try_sql "SELECT note FROM invoices WHERE customer_id = $customer_id" || report_fault "an answer" "$result"
assert_equal "the note" none "$result"
assert_sqlstate_or_refusal "a negative total" 23514 "UPDATE invoices SET total = -1 WHERE customer_id = $customer_id"
for _ in 1 2 3; do run_sql "INSERT INTO events (customer_id) VALUES (1)" "INSERT INTO events (customer_id) VALUES (2)"; done
run_sql "ALTER TABLE events ADD name text"
assert_sql "the count of repeated IDs" 0 "SELECT count(*) - count(DISTINCT id) FROM events"
