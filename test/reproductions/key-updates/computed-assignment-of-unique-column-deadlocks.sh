#!/usr/bin/env bash
# Trigger: during a move, two transactions each insert a line of one invoice, and then update the invoice with
# number = coalesce(number, ...), which leaves its unique number unchanged. The move's BEFORE UPDATE triggers make that a FOR UPDATE lock.
# Expected: both commit, as they do before the move. Actual: one fails with 40P01.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number text, total integer,
    PRIMARY KEY (customer_id, tenant_id, id), UNIQUE (customer_id, tenant_id, number));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, id bigserial PRIMARY KEY,
    FOREIGN KEY (customer_id, tenant_id, invoice_id) REFERENCES invoices);
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 1, 'A-1', 0)"
[[ ${WITHOUT_TRIGGER:-} ]] || start_move
update_sql="UPDATE invoices SET number = coalesce(number, 'A-2'), total = total + 10 WHERE customer_id = 1 AND tenant_id = 1 AND id = 1"
for client_index in 1 2; do
    open_client "$client_index" "$dsn"
    query_client "$client_index" "BEGIN; INSERT INTO invoice_lines VALUES (1, 1, 1)"
done
for client_index in 1 2; do send_query "$client_index" "$update_sql;"$'\nCOMMIT'; done
for client_index in 1 2; do
    read_result "$client_index"
    [[ $result != *ERROR* ]] || report_fault "both transactions to commit" "${result%% DETAIL*}"
done
assert_sql total 20 "SELECT total FROM invoices"
