#!/usr/bin/env bash
# A table has a serial primary key and FORCE ROW LEVEL SECURITY. A migration changes the type of another column, with USING.
# Promise: migrations.md: a migration can change tables, and this DDL is not among the refusals.
# Expected: the migration commits, as in PostgreSQL and before the fix of generated keys. Actual: 42501, "query would be affected by row-level security policy".
# WITHOUT_TRIGGER=1 omits FORCE.
. "$(dirname "$0")/../lib.sh"
force="ALTER TABLE invoices FORCE ROW LEVEL SECURITY"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || force=""
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id bigserial PRIMARY KEY, amount bigint)"
run_sql "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON invoices USING (customer_id > 0); $force"
run_sql "INSERT INTO invoices (customer_id, amount) VALUES (1, 150), (2, 250)"
assert_sql "amounts" "1.50 2.50" "ALTER TABLE invoices ALTER amount TYPE numeric(12, 2) USING amount / 100.0" "SELECT amount FROM invoices ORDER BY 1"
echo "as expected"
