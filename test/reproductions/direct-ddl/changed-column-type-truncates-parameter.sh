#!/usr/bin/env bash
# Trigger: a statement with an untyped parameter, and a point read with a literal, have run. The owner then widens a column from date
# to timestamp directly on every attached shard. 7 s later, new sessions send the same texts, as an unnamed statement and a simple query.
# Expected: the time of day is stored and compared. Actual: the pooled connection's statements still take a date, so it is silently dropped.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_server 0
start_server 1
attach_servers 0 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, due date, PRIMARY KEY (customer_id, id));
SQL
insert_invoice() { # ID DUE
    result=$("${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" 2>&1 <<<"INSERT INTO invoices VALUES (1, \$1, \$2) \\bind $1 '$2' \\g") ||
        fail_setup "insert $1: $result"
}
if has_trigger; then
    insert_invoice 1 2026-01-01
    run_sql "SELECT id FROM invoices WHERE customer_id = 1 AND id = 1 AND due = '2026-01-01'"
fi
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "ALTER TABLE invoices ALTER due TYPE timestamp"; done
sleep 7
insert_invoice 2 '2026-01-01 10:30'
run_sql "INSERT INTO invoices VALUES (1, 3, '2026-01-01 10:30')"
run_sql "SELECT due FROM invoices WHERE customer_id = 1 AND id >= 2 ORDER BY id LIMIT 1"
stored_time=$result
run_sql "SELECT id FROM invoices WHERE customer_id = 1 AND id = 3 AND due = '2026-01-01 10:30'"
assert_equal "the stored time and the point read's ID" "2026-01-01 10:30:00 and 3" "$stored_time and ${result:-no row}"
