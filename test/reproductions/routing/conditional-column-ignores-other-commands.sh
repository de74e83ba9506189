#!/usr/bin/env bash
# One ALTER TABLE has ADD IF NOT EXISTS ... DEFAULT now(), and also adds or drops that column.
# Expected, as in PostgreSQL: a column that the statement has just added gets no default, and one that it has dropped gets one time.
# WITHOUT_TRIGGER=1 runs each command as its own statement.
. "$(dirname "$0")/../lib.sh"
separator=","
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || separator="; ALTER TABLE invoices"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO invoices VALUES (1, 1), (2, 2)"
run_sql "ALTER TABLE invoices ADD created timestamptz$separator ADD IF NOT EXISTS created timestamptz DEFAULT now()"
assert_sql "a null default" t "INSERT INTO invoices VALUES (1, 3) RETURNING created IS NULL"
run_sql "ALTER TABLE invoices DROP created$separator ADD IF NOT EXISTS created timestamptz DEFAULT now()"
assert_sql "rows for each time" 3 "SELECT count(created) FROM invoices GROUP BY created"
echo "as expected"
