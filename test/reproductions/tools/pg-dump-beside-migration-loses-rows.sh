#!/usr/bin/env bash
# Trigger: pg_dump starts while a migration is open that moves the paid invoices to a new table, and waits for its lock.
# Expected: the dump has all four invoices, as on one server, or pg_dump fails. Actual: it succeeds with the schema from before the
# migration and the rows from after it, so it lacks the paid invoices.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, is_paid boolean, note text, PRIMARY KEY (customer_id, id));
SQL
has_waiting_dump() { run_on_layout current "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '^LOCK'"; [[ $result == *t* ]]; }
run_sql "INSERT INTO invoices SELECT 1 + id % 2, id, id > 2, 'marker' FROM generate_series(1, 4) AS id"
open_client migration "$dsn"
query_client migration "BEGIN; CREATE TABLE paid_invoices (customer_id bigint, id bigint, note text, PRIMARY KEY (customer_id, id));
    INSERT INTO paid_invoices SELECT customer_id, id, note FROM invoices WHERE is_paid; DELETE FROM invoices WHERE is_paid;
    ALTER TABLE invoices ADD due_date date"
has_trigger || query_client migration COMMIT
timeout 60 "$POSTGRES_BIN/pg_dump" --file "$work_directory/dump.sql" "$dsn" 2>"$work_directory/dump.log" &
dump_pid=$!
if has_trigger; then
    wait_until 15 has_waiting_dump || fail_setup "pg_dump does not wait for the migration"
    query_client migration COMMIT
fi
if ! wait "$dump_pid"; then
    grep -q ERROR "$work_directory/dump.log" || fail_setup "pg_dump: $(<"$work_directory/dump.log")"
    exit_with 0 "pg_dump failed: $(<"$work_directory/dump.log")"
fi
assert_sql "the stored invoices" "2 2" "SELECT count(*) FROM invoices" "SELECT count(*) FROM paid_invoices"
assert_equal "the count of dumped invoices" 4 "$(grep -c marker "$work_directory/dump.sql")"
