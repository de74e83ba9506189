#!/usr/bin/env bash
# Trigger: during a move, an update assigns a referenced column its present value, in a type that has no assignment cast to the column's.
# Expected: 42804, as on one server. Actual: success.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-unique invoices_pkey --assume-unique invoices_code_key --assume-colocated lines_invoice_id_fkey <<'SQL'
CREATE TABLE invoices (id int PRIMARY KEY, code text UNIQUE, customer_id bigint, tenant_id bigint, note text);
CREATE TABLE lines (invoice_id int REFERENCES invoices, customer_id bigint, tenant_id bigint);
INSERT INTO invoices VALUES (1, '1', 1, 1, '1');
SQL
start_move --shards 2 --assume-unique invoices_pkey --assume-unique invoices_code_key --assume-colocated lines_invoice_id_fkey
for value in "'1'::text" note true "'1'::jsonb"; do
    assert_sqlstate_or_refusal "id = $value" 42804 "UPDATE invoices SET id = $value, note = '1' WHERE customer_id = 1 AND tenant_id = 1"
done
for assignment in "id = '1'" "id = 1.2" "id = 1::bigint" "code = 1"; do
    assert_sql "result of $assignment" "1|1" "UPDATE invoices SET $assignment, note = '1' WHERE customer_id = 1 RETURNING id, code"
done
