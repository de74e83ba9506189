#!/usr/bin/env bash
# Trigger: between the snapshots of a write, a generated key of a table that it only reads leaves one shard, is vacuumed, and is supplied on the other.
# Expected: the write uses that key once. Actual: twice, if no portal keeps its first snapshot, so that the inserter finds no index entry.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-colocated wait_for_delete <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, bonus int NOT NULL DEFAULT 0);
CREATE FUNCTION wait_for_delete() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    WHILE EXISTS (SELECT FROM invoices WHERE customer_id = NEW.customer_id) LOOP PERFORM pg_sleep(0.01); END LOOP;
    RETURN NULL;
END $$;
CREATE TRIGGER wait_for_delete AFTER UPDATE ON customers FOR EACH ROW WHEN (NEW.customer_id = 1) EXECUTE FUNCTION wait_for_delete();
SQL
run_sql "INSERT INTO customers VALUES (1), (2)"
early_dsn=$(find_row_shard current "SELECT FROM customers WHERE customer_id = 1")
late_dsn=$(find_row_shard current "SELECT FROM customers WHERE customer_id = 2")
open_fan_out_clients
update_sql="UPDATE customers SET bonus = 1 WHERE EXISTS (SELECT FROM invoices WHERE invoices.customer_id = customers.customer_id) RETURNING customer_id"
dsn=$early_dsn run_sql "SELECT pg_postmaster_start_time()"
wait_until 20 try_new_reader_session "$update_sql" "$result" || fail_setup "no session prefers the early shard"
query_client writer "INSERT INTO invoices VALUES (7, 1)"
# The DELETE gets a lower transaction ID than the UPDATE, whose own ID therefore does not keep the row from a vacuum.
query_client writer "BEGIN; DELETE FROM invoices WHERE id = 7 AND customer_id = 1"
dsn=$late_dsn run_sql "SELECT pid FROM pg_stat_activity WHERE application_name = 'reader'"
for backend_pid in $result; do suspend_process "$backend_pid"; done
wait_for_event() { # WAIT_EVENT
    dsn=$early_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity
        WHERE application_name = 'reader' AND backend_xid IS NOT NULL AND wait_event = '$1'" || fail_setup "the UPDATE did not reach $1"
}
send_query reader "$update_sql"
wait_for_event PgSleep
query_client writer COMMIT
wait_for_event ClientRead
dsn=$early_dsn run_sql "VACUUM (INDEX_CLEANUP ON) invoices"
query_client writer "INSERT INTO invoices VALUES (7, 2)"
resume_processes
read_result reader
assert_equal "the updated customers" 2 "$result"
