#!/usr/bin/env bash
# Trigger: an UPDATE moves a reference row to another partition. WITHOUT_TRIGGER=1 keeps it in its partition.
# Expected: its BEFORE UPDATE trigger sets every rate to 20. Actual: it fires only on the leader.
. "$(dirname "$0")/../lib.sh"
new_id=11; [[ ! ${WITHOUT_TRIGGER:-} ]] || new_id=2
start_cluster --reference-table rates --assume-colocated all <<'SQL'
CREATE TABLE rates (id int PRIMARY KEY, rate int) PARTITION BY RANGE (id);
CREATE TABLE rates_low PARTITION OF rates FOR VALUES FROM (0) TO (10);
CREATE TABLE rates_default PARTITION OF rates DEFAULT;
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET rate = NEW.rate; RETURN NEW; END';
CREATE TRIGGER copy_rate BEFORE UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1), (2, 1)"
assert_sql_or_refusal rates "20 20" "UPDATE rates SET id = $new_id, rate = 20 WHERE id = 1" "SELECT rate FROM customers ORDER BY customer_id"
