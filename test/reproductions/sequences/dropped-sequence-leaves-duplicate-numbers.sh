#!/usr/bin/env bash
# One migration creates a sequence, numbers the existing rows from it by adding a column, and drops it.
# Promise: guarantees.md 7. Expected: distinct numbers, or a refusal. Actual: each shard has numbered its rows from 1.
# WITHOUT_TRIGGER=1 numbers the rows by UPDATE.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
numbering="ALTER TABLE invoices ADD invoice_number bigint DEFAULT nextval('numbers')"
[[ ! ${WITHOUT_TRIGGER:-} ]] || numbering="ALTER TABLE invoices ADD invoice_number bigint; UPDATE invoices SET invoice_number = nextval('numbers')"
run_refusable_sql BEGIN "SAVEPOINT creation" "CREATE SEQUENCE numbers" "$numbering" "DROP SEQUENCE numbers CASCADE" COMMIT
assert_sql "distinct numbers" 2 "SELECT count(DISTINCT invoice_number) FROM invoices"
