#!/usr/bin/env bash
# Trigger: a migration sends one point read as a simple query, before and after it widens the compared column from date to timestamp.
# Expected: the second read compares timestamps and finds the row. Actual: its literal is still converted to a date, so it finds none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, due date, PRIMARY KEY (customer_id, id));
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, '2026-01-01')"
point_read="SELECT id FROM invoices WHERE customer_id = 1 AND id = 1 AND due = '2026-01-01 10:30'"
first_read="SELECT 1"
if has_trigger; then first_read=$point_read; fi
assert_sql "the IDs" "1 1" BEGIN "ALTER TABLE invoices ADD note text" "$first_read" "ALTER TABLE invoices ALTER due TYPE timestamp" \
    "UPDATE invoices SET due = due + interval '10:30'" "$point_read" COMMIT
