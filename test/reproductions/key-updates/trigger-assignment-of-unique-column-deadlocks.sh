#!/usr/bin/env bash
# Trigger: during a move, two transactions each insert a line of one invoice, and then a payment whose trigger updates it with SET id = id.
# Expected: both commit, as they do before the move. Actual: the update takes a FOR UPDATE lock, and one fails with 40P01.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, paid integer, PRIMARY KEY (customer_id, tenant_id, id));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, id bigserial PRIMARY KEY,
    FOREIGN KEY (customer_id, tenant_id, invoice_id) REFERENCES invoices);
CREATE TABLE payments (customer_id bigint, tenant_id bigint, invoice_id bigint, id bigserial PRIMARY KEY);
CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE invoices SET id = id, paid = paid + 10 WHERE customer_id = NEW.customer_id AND tenant_id = NEW.tenant_id AND id = NEW.invoice_id;
    RETURN NULL;
END $$;
CREATE TRIGGER add_payment AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_payment();
INSERT INTO invoices VALUES (1, 1, 1, 0);
SQL
[[ ${WITHOUT_TRIGGER:-} ]] || start_move --shards 1 --assume-colocated add_payment
for client_index in 1 2; do
    open_client "$client_index" "$dsn"
    query_client "$client_index" "BEGIN; INSERT INTO invoice_lines VALUES (1, 1, 1)"
done
for client_index in 1 2; do send_query "$client_index" $'INSERT INTO payments VALUES (1, 1, 1);\nCOMMIT'; done
for client_index in 1 2; do
    read_result "$client_index"
    [[ $result != *ERROR* ]] || report_fault "both transactions to commit" "${result%% DETAIL*}"
done
assert_sql paid 20 "SELECT paid FROM invoices"
