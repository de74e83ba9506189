#!/usr/bin/env bash
# An AFTER ROW trigger of a reference table inserts a version into another reference table, and stores the RETURNING id in sharded rows.
# Promise: sql.md "Reference tables" (write sharded tables from an AFTER row trigger); PostgreSQL's answer or a refusal.
# Expected: both subscriptions get version 2. Actual: the subscription on the second shard gets NULL, and the write is acknowledged.
# VARIANT=found guards the sharded write by IF FOUND, which the second shard skips. WITHOUT_TRIGGER=1 uses one shard.
. "$(dirname "$0")/../lib.sh"
shard_count=2; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || shard_count=1
update_sql='UPDATE subscriptions SET version_id = new_version_id WHERE plan_id = NEW.id;'
[[ ${VARIANT:-} != found ]] || update_sql='IF FOUND THEN UPDATE subscriptions SET version_id = 2 WHERE plan_id = NEW.id; END IF;'
start_cluster --shards $shard_count --reference-table plans --reference-table plan_versions --assume-colocated all <<SQL
CREATE TABLE plans (id int PRIMARY KEY, price int);
CREATE TABLE plan_versions (id serial PRIMARY KEY, plan_id int, price int);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int, version_id int);
INSERT INTO plans VALUES (1, 10);
CREATE FUNCTION add_version() RETURNS trigger LANGUAGE plpgsql AS \$\$ DECLARE new_version_id int; BEGIN
    INSERT INTO plan_versions (id, plan_id, price) VALUES (2, NEW.id, NEW.price) RETURNING id INTO new_version_id;
    $update_sql
    RETURN NULL;
END \$\$;
CREATE TRIGGER add_version AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION add_version();
SQL
run_sql "INSERT INTO subscriptions VALUES (1, 1, 1), (2, 1, 1)"
run_refusable_sql "UPDATE plans SET price = 20 WHERE id = 1"
assert_sql "versions" "1|2 2|2" "SELECT customer_id, version_id FROM subscriptions ORDER BY 1"
echo "as expected"
