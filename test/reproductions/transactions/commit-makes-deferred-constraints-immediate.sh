#!/usr/bin/env bash
# A deferred trigger inserts an invoice and then its lines. The invoice has a deferred trigger that stores the sum of its lines.
# The transaction uses one shard. The router sends SET CONSTRAINTS ALL IMMEDIATE before COMMIT, so the second trigger
# runs inside the first, before the lines exist. A deferred foreign key that such a trigger relies on fails with 23503 likewise.
# Promise: sql.md: PostgreSQL's own answer or a refusal; "on one shard it is a plain COMMIT".
# Expected: the invoice's total is 30. Actual: COMMIT succeeds, and the total is 0.
# WITHOUT_TRIGGER=1 sends the INSERT without BEGIN and COMMIT.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated store_total <<'SQL'
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total int);
CREATE TABLE lines (customer_id bigint, amount int, PRIMARY KEY (customer_id, amount));
CREATE FUNCTION create_invoice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO invoices (customer_id) VALUES (NEW.customer_id);
    INSERT INTO lines (customer_id, amount) VALUES (NEW.customer_id, 10), (NEW.customer_id, 20);
    RETURN NULL; END $$;
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE invoices SET total = (SELECT coalesce(sum(amount), 0) FROM lines WHERE customer_id = NEW.customer_id)
    WHERE customer_id = NEW.customer_id;
    RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER create_invoice AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION create_invoice();
CREATE CONSTRAINT TRIGGER store_total AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION store_total();
SQL
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then
    run_refusable_sql "INSERT INTO orders VALUES (1)"
else
    run_refusable_sql BEGIN "INSERT INTO orders VALUES (1)" COMMIT
fi
assert_sql "total" 30 "SELECT total FROM invoices WHERE customer_id = 1"
echo "as expected"
