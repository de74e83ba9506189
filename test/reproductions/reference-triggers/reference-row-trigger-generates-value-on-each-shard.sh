#!/usr/bin/env bash
# A BEFORE UPDATE trigger gives a reference row a new revision UUID, and copies it to the sharded rows. It neither skips rows nor meets ON CONFLICT.
# Promise: sql.md "Reference tables" (other code is refused where its effect could differ). Expected: both subscriptions have the plan's revision, or a refusal.
# Actual: the second shard's row has a UUID that no plan has. WITHOUT_TRIGGER=1 uses one shard.
. "$(dirname "$0")/../lib.sh"
shard_count=2; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || shard_count=1
start_cluster --shards $shard_count --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, revision uuid);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int, revision uuid);
INSERT INTO plans VALUES (1, 10);
CREATE FUNCTION set_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.revision := gen_random_uuid();
    UPDATE subscriptions SET revision = NEW.revision WHERE plan_id = NEW.id;
    RETURN NEW;
END $$;
CREATE TRIGGER set_revision BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION set_revision();
SQL
run_sql "INSERT INTO subscriptions VALUES (1, 1), (2, 1)"
run_refusable_sql "UPDATE plans SET price = 20"
assert_sql "subscriptions with the plan's revision" 2 "SELECT count(*) FROM subscriptions JOIN plans USING (revision)"
echo "as expected"
