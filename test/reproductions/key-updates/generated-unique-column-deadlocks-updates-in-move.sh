#!/usr/bin/env bash
# Trigger: invoices has a unique index with a stored generated column. During a move, two transactions each insert a line
# of one invoice and then update only its total. With any BEFORE UPDATE row trigger, such as those of a move, PostgreSQL takes every stored
# generated column as assigned. So each UPDATE of the table locks FOR UPDATE, which conflicts with the FOR KEY SHARE of the foreign key.
# Expected: both commit, as they do before the move, or the plan is refused. Actual: one fails with 40P01. No assignment can be omitted.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number integer, total integer,
    reference text GENERATED ALWAYS AS ('INV-' || number::text) STORED,
    PRIMARY KEY (customer_id, tenant_id, id), UNIQUE (customer_id, tenant_id, reference));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, id bigserial PRIMARY KEY,
    FOREIGN KEY (customer_id, tenant_id, invoice_id) REFERENCES invoices);
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 1, 1, 0)"
[[ ${WITHOUT_TRIGGER:-} ]] || start_move
for client_index in 1 2; do
    open_client "$client_index" "$dsn"
    query_client "$client_index" "BEGIN; INSERT INTO invoice_lines VALUES (1, 1, 1)"
done
for client_index in 1 2; do
    send_query "$client_index" "UPDATE invoices SET total = total + 10 WHERE customer_id = 1 AND tenant_id = 1 AND id = 1;"$'\nCOMMIT'
done
for client_index in 1 2; do
    read_result "$client_index"
    [[ $result != *ERROR* ]] || report_fault "both transactions to commit" "${result%% DETAIL*}"
done
assert_sql total 20 "SELECT total FROM invoices"
