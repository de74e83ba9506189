#!/usr/bin/env bash
# Trigger: between the snapshots of a statement whose result omits the key, a value of a key under --assume-unique leaves one shard and is inserted on the other.
# Expected: the row counts at most once, and the removal of a key that no other shard has repeats no statement. Actual: twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-unique all <<'SQL'
CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, amount int, code text);
CREATE FUNCTION normalize_code(code text) RETURNS text IMMUTABLE RETURN lower(code);
CREATE UNIQUE INDEX ON invoices (normalize_code(code));
CREATE VIEW amounts AS SELECT amount FROM invoices;
CREATE TABLE customers (customer_id bigint PRIMARY KEY, bonus int NOT NULL DEFAULT 0);
CREATE TABLE events (id numeric, day int, customer_id bigint NOT NULL) PARTITION BY LIST (day);
CREATE TABLE first_events PARTITION OF events (UNIQUE (id)) FOR VALUES IN (1);
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 0), (2, 2, 0)" "INSERT INTO customers VALUES (1), (2)" "INSERT INTO events VALUES (7.0, 1, 1)"
early_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 1") late_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 2")
open_fan_out_clients
delete_sql="DELETE FROM invoices WHERE id = 7 AND customer_id = 1" insert_sql="INSERT INTO invoices VALUES (7, 2, 10)"
assert_read() { # EXPECTED READ_SQL [WRITE_SQL...]
    query_client writer "DELETE FROM invoices WHERE id > 2; INSERT INTO invoices VALUES (7, 1, 10, 'a')"
    if (($# > 2)); then read_around_writes "${@:2}"; else read_around_writes "$2" "$delete_sql" "$insert_sql"; fi
    assert_equal "for $2 the result" "$1" "$result"
}
sum_sql="SELECT sum(amount) AS marker FROM invoices"
assert_read 10 "$sum_sql"
assert_read 10 "SELECT amount FROM (SELECT amount FROM invoices AS marker WHERE amount IS NOT NULL) AS listed WHERE amount > 0"
assert_read 10 "SELECT amount AS marker FROM amounts WHERE amount > 0"
assert_read "{10}" "SELECT array_agg(amount) FROM invoices AS marker WHERE amount > 0"
assert_read 10 "$sum_sql" "UPDATE invoices SET code = 'b' WHERE id = 7 AND customer_id = 1; UPDATE invoices SET amount = 0 WHERE id = 7 AND customer_id = 1;
    INSERT INTO invoices VALUES (8, 2, 10, 'A')"
assert_read 1 "SELECT count(*) AS marker FROM events" "DELETE FROM events WHERE customer_id = 1; INSERT INTO events VALUES (7.00, 1, 2)"
assert_read 2 "UPDATE customers AS marker SET bonus = 1 WHERE EXISTS (
    SELECT FROM invoices WHERE invoices.customer_id = marker.customer_id AND amount > 0) RETURNING customer_id"

# The first attempt has the deleted row, and a second would not.
assert_read 15 "$sum_sql" "$delete_sql; INSERT INTO invoices VALUES (8, 2, 5)"
assert_read 0 "$sum_sql" "$delete_sql; \\! ${psql_command[*]} '$early_dsn' -c \"SELECT FROM pgrekey.prune_removed_keys('0', 1000)\" >/dev/null
    "
