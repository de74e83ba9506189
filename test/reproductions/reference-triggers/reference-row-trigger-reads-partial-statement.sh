#!/usr/bin/env bash
# One UPDATE changes two tax rates of a reference table. Its AFTER ROW trigger stores the sum of the rates in each customer's history.
# Promise: sql.md "Reference tables" (write sharded tables from an AFTER row trigger); PostgreSQL's answer or a refusal.
# Expected: every history row has 30, because AFTER triggers follow the last row. Actual: the second shard stores 12, a sum that never existed.
# WITHOUT_TRIGGER=1 uses one shard.
. "$(dirname "$0")/../lib.sh"
shard_count=2; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || shard_count=1
start_cluster --shards $shard_count --reference-table rates --assume-colocated all <<'SQL'
CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE TABLE customers (customer_id bigint PRIMARY KEY);
CREATE TABLE history (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, total_rate int);
INSERT INTO rates VALUES (1, 1), (2, 2);
CREATE FUNCTION record_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO history (customer_id, total_rate) SELECT customer_id, (SELECT sum(rate) FROM rates) FROM customers;
    RETURN NULL;
END $$;
CREATE TRIGGER record_total AFTER UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION record_total();
SQL
run_sql "INSERT INTO customers VALUES (1), (2)"
run_refusable_sql "UPDATE rates SET rate = rate * 10"
assert_sql "totals" "1|30 1|30 2|30 2|30" "SELECT customer_id, total_rate FROM history ORDER BY 1, 2"
echo "as expected"
