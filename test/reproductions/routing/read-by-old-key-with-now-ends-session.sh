#!/usr/bin/env bash
# After a cutover, a transaction begins with a read by the old key that calls now(), and any table has a check that calls now().
# The router releases that read's connection to repeat the lookup, and then pins the participant, which has no connection.
# Expected: the transaction commits. Actual: its next statement, also COMMIT or ROLLBACK, panics in the router and ends the session.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int,
    created_at timestamptz DEFAULT now() CHECK (created_at <= now()));
SQL
run_sql "INSERT INTO invoices (customer_id, tenant_id, total) SELECT i, i, 0 FROM generate_series(1, 20) i"
run_move
condition='created_at <= now()'
[[ -z ${WITHOUT_TRIGGER:-} ]] || condition='created_at IS NOT NULL'
assert_sql "totals" "0 5" BEGIN "SELECT total FROM invoices WHERE customer_id = 1 AND $condition" \
    "UPDATE invoices SET total = 5 WHERE customer_id = 1 RETURNING total" COMMIT
