#!/usr/bin/env bash
# Trigger: a transaction writes a row, calls setval with a value that is over 100,000 steps ahead, and rolls back.
# Expected: every shard continues above that value, as on one server. Actual: the shard with the write issues its old values.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL);
SQL
transaction_end=COMMIT
if has_trigger; then transaction_end=ROLLBACK; fi
run_sql "BEGIN" "INSERT INTO invoices (customer_id) VALUES (1)" "SELECT setval('invoices_id_seq', 5000000)" "$transaction_end"
for customer_id in 1 2; do
    run_sql "INSERT INTO invoices (customer_id) VALUES ($customer_id) RETURNING id"
    ((result > 5000000)) || report_fault "an ID above 5000000 for customer $customer_id after setval" "$result"
done
