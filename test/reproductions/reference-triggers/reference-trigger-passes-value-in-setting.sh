#!/usr/bin/env bash
# A reference table's trigger passes one UUID to its sharded rows in a setting, so each shard stores another one.
# WITHOUT_TRIGGER=1 uses one shard.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

shard_count=2; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || shard_count=1
start_cluster --shards "$shard_count" --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, revision uuid);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int, revision uuid);
INSERT INTO plans VALUES (1, 10);
CREATE FUNCTION set_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM set_config('app.revision', gen_random_uuid()::text, true);
    UPDATE subscriptions SET revision = current_setting('app.revision')::uuid WHERE plan_id = NEW.id;
    RETURN NEW;
END $$;
CREATE TRIGGER set_revision AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION set_revision();
SQL
run_sql "INSERT INTO subscriptions VALUES (1, 1), (2, 1)"
run_refusable_sql "UPDATE plans SET price = 20"
assert_sql "count of revisions" 1 "SELECT count(DISTINCT revision) FROM subscriptions"
echo "as expected"
