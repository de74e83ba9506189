#!/usr/bin/env bash
# Trigger: a trigger runs SET CONSTRAINTS store_total DEFERRED. At the commit, a deferred trigger inserts an invoice and then its lines,
# and store_total stores their sum. The transaction uses two shards. WITHOUT_TRIGGER=1 uses one shard.
# Expected: the invoice's total is 30. Actual: store_total runs before the lines exist, COMMIT succeeds, and the total is 0.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated store_total <<'SQL'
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
CREATE CONSTRAINT TRIGGER store_total AFTER INSERT ON invoices DEFERRABLE FOR EACH ROW EXECUTE FUNCTION store_total();
CREATE FUNCTION defer_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS store_total DEFERRED; RETURN NEW; END';
CREATE TRIGGER defer_total BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION defer_total();
SQL
rows='(1), (2)'; [[ ! ${WITHOUT_TRIGGER:-} ]] || rows='(1)'
run_refusable_sql BEGIN "INSERT INTO orders VALUES $rows" COMMIT
assert_sql total 30 "SELECT total FROM invoices WHERE customer_id = 1"
