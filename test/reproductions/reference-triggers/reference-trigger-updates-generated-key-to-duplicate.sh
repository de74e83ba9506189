#!/usr/bin/env bash
# Trigger: a trigger of a reference table sets the generated primary key of two sharded rows to one value. The rows are on two shards.
# Expected: 23505, as on PostgreSQL, or a refusal. Actual: each shard stores the value. WITHOUT_TRIGGER=1 has both rows on one shard.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans --assume-colocated renumber_offers <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY);
CREATE TABLE offers (id bigserial PRIMARY KEY, customer_id bigint);
CREATE FUNCTION renumber_offers() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE offers SET id = NEW.id; RETURN NULL; END';
CREATE TRIGGER renumber_offers AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION renumber_offers();
SQL
second_customer_id=2; [[ ! ${WITHOUT_TRIGGER:-} ]] || second_customer_id=1
run_sql "INSERT INTO offers (customer_id) VALUES (1), ($second_customer_id)"
assert_sqlstate_or_refusal "two rows with one primary key" 23505 "INSERT INTO plans VALUES (100)" "SELECT id FROM offers"
