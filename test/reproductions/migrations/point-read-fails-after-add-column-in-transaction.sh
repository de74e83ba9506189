#!/usr/bin/env bash
# A migration adds a column, updates a row, reads it with SELECT * in a simple query, adds a second column, and repeats the read.
# The router turns the read's literals into parameters and reuses its prepared statement, whose key has only the committed schema version.
# Expected: the row with both columns. Actual: 40001, "cached plan must not change result type", in each retry of the transaction.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id));
SQL
run_sql "INSERT INTO invoices VALUES (1, 3, 7)"
condition='customer_id = 1 AND tenant_id = 3 AND id = 7'
[[ -z ${WITHOUT_TRIGGER:-} ]] || condition='customer_id = 1 AND tenant_id = 3' # Only a point read gets parameters.
for _ in 1 2 3; do
    try_sql BEGIN "ALTER TABLE invoices ADD COLUMN total int" "UPDATE invoices SET total = 5 WHERE $condition" \
        "SELECT * FROM invoices WHERE $condition" "ALTER TABLE invoices ADD COLUMN tax int" \
        "SELECT * FROM invoices WHERE $condition" COMMIT && break
done
assert_equal rows "1|3|7|5 1|3|7|5|" "$result"
