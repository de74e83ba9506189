#!/usr/bin/env bash
# Trigger: a reference table has a generated column of a NOT NULL domain, and a BEFORE trigger that reads a field before it assigns it.
# Expected: every rate is 20, or a refusal that names the trigger. Actual: 23502, because a copy parses the incoming row. WITHOUT_TRIGGER=1 lets the domain be null.
. "$(dirname "$0")/../lib.sh"
constraint="NOT NULL"; [[ ! ${WITHOUT_TRIGGER:-} ]] || constraint=NULL
start_cluster --reference-table rates --assume-colocated all <<SQL
CREATE DOMAIN required AS int $constraint;
CREATE TABLE rates (id int PRIMARY KEY, rate int, g required GENERATED ALWAYS AS (rate*2) STORED);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET rate = NEW.rate; NEW.rate := least(NEW.rate,15); RETURN NEW; END';
CREATE TRIGGER copy_rate BEFORE UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1), (2, 1)"
assert_sql_or_refusal rates "20 20" "UPDATE rates SET rate = 20 WHERE id = 1" "SELECT rate FROM customers ORDER BY customer_id"
