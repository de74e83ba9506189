#!/usr/bin/env bash
# A serial key has a sentinel row near the maximum of integer, and its column was widened to bigint. A later migration
# changes the type of another column, with USING.
# Promise: migrations.md: this DDL is not among the refusals; sql.md: a value in the last sixteenth leaves the sequence unchanged.
# Expected: the migration commits, as before the fix of generated keys. Actual: 0A000, "would have to skip almost all its remaining values".
# WITHOUT_TRIGGER=1 omits the sentinel.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id serial PRIMARY KEY, amount bigint)"
run_sql "INSERT INTO invoices (customer_id) VALUES (1), (2)"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_sql "INSERT INTO invoices VALUES (1, 2147483000)"
run_sql "ALTER TABLE invoices ALTER id TYPE bigint"
assert_sql "migration" t "ALTER TABLE invoices ALTER amount TYPE numeric USING amount / 100.0" "SELECT true"
echo "as expected"
