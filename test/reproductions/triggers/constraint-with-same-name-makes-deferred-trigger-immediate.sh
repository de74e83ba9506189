#!/usr/bin/env bash
# Trigger: a deferred trigger inserts an invoice and then its lines, and the invoice's deferred trigger stores their sum. A deferrable,
# initially immediate constraint of another table has the name of that second trigger. One INSERT on one shard, no move and no fault.
# Expected: the invoice's total is 30. Actual: the second trigger runs before the lines exist, and the total is 0.
# WITHOUT_TRIGGER=1 gives the constraint another name.
. "$(dirname "$0")/../lib.sh"
constraint_name=store_total; [[ ! ${WITHOUT_TRIGGER:-} ]] || constraint_name=other_name
start_cluster --assume-colocated store_total <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total int);
CREATE TABLE lines (customer_id bigint, amount int, PRIMARY KEY (customer_id, amount));
CREATE FUNCTION create_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    INSERT INTO invoices (customer_id) VALUES (NEW.customer_id);
    INSERT INTO lines (customer_id, amount) VALUES (NEW.customer_id, 10), (NEW.customer_id, 20);
    RETURN NULL; END';
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE invoices SET total = (SELECT coalesce(sum(amount), 0) FROM lines WHERE customer_id = NEW.customer_id)
    WHERE customer_id = NEW.customer_id;
    RETURN NULL; END';
CREATE CONSTRAINT TRIGGER create_invoice AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION create_invoice();
CREATE CONSTRAINT TRIGGER store_total AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION store_total();
CREATE TABLE notes (customer_id bigint PRIMARY KEY CONSTRAINT $constraint_name REFERENCES orders DEFERRABLE);
SQL
run_refusable_sql "INSERT INTO orders VALUES (1)"
assert_sql total 30 "SELECT total FROM invoices WHERE customer_id = 1"
