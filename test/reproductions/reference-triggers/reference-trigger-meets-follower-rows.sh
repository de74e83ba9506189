#!/usr/bin/env bash
# Trigger: between cuts, a reference table's trigger updates the rows of every tenant, and so meets follower rows.
# Expected: every rate is 20, or the plan refuses the move. Actual: the fence fails the write with 0A000 or 40001. WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table rates --assume-colocated all <<'SQL'
CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE TABLE customers (customer_id bigint, tenant_id bigint, rate int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET rate = NEW.rate; RETURN NEW; END';
CREATE TRIGGER copy_rate AFTER UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1, 1), (2, 2, 1), (3, 3, 1), (4, 4, 1)"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then start_move --shards 2 --assume-colocated all; run_pgrekey reshard cutover; fi
assert_sql "sum of the rates" 80 "UPDATE rates SET rate = 20" "SELECT sum(rate) FROM customers"
