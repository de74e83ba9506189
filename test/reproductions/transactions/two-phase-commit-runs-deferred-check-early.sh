#!/usr/bin/env bash
# Trigger: a deferred trigger inserts an invoice and then its lines, and the invoice's deferred trigger requires lines. A deferrable, initially
# immediate constraint has the name of that check, and the transaction writes on two shards.
# Expected: it commits. Actual: the check runs before the lines exist. WITHOUT_TRIGGER=1 gives the constraint another name.
. "$(dirname "$0")/../lib.sh"
constraint_name=check_lines; [[ ! ${WITHOUT_TRIGGER:-} ]] || constraint_name=other_name
start_cluster --assume-colocated check_lines <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE TABLE lines (customer_id bigint, amount int, PRIMARY KEY (customer_id, amount));
CREATE FUNCTION create_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    INSERT INTO invoices (customer_id) VALUES (NEW.customer_id);
    INSERT INTO lines (customer_id, amount) VALUES (NEW.customer_id, 10), (NEW.customer_id, 20);
    RETURN NULL; END';
CREATE FUNCTION check_lines() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    IF NOT EXISTS (SELECT FROM lines WHERE customer_id = NEW.customer_id) THEN RAISE ''no lines''; END IF;
    RETURN NULL; END';
CREATE CONSTRAINT TRIGGER create_invoice AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION create_invoice();
CREATE CONSTRAINT TRIGGER check_lines AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_lines();
CREATE TABLE notes (customer_id bigint PRIMARY KEY CONSTRAINT $constraint_name REFERENCES orders DEFERRABLE);
SQL
assert_sql_or_refusal "count of lines" 4 "INSERT INTO orders VALUES (1), (2)" "SELECT count(*) FROM lines"
