#!/usr/bin/env bash
# An UPDATE moves a row of a partitioned reference table to another partition. That partition's INSERT trigger updates a sharded table.
# The router looks only at UPDATE triggers, so the other shards suppress the trigger.
# Promise: sql.md "Reference tables": the other shards run the triggers again if those use a sharded table.
# Expected: both subscriptions are cancelled. Actual: the UPDATE succeeds, and only the leader's is.
# WITHOUT_TRIGGER=1 declares the trigger for INSERT OR UPDATE.
. "$(dirname "$0")/../lib.sh"
events=INSERT
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || events="INSERT OR UPDATE"
start_cluster --reference-table plans --assume-colocated cancel_subscriptions <<SQL
CREATE TABLE plans (id int, state text, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
CREATE TABLE active_plans PARTITION OF plans FOR VALUES IN ('active');
CREATE TABLE retired_plans PARTITION OF plans FOR VALUES IN ('retired');
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int, is_cancelled boolean DEFAULT false);
CREATE FUNCTION cancel_subscriptions() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE subscriptions SET is_cancelled = true WHERE plan_id = NEW.id;
    RETURN NULL; END \$\$;
CREATE TRIGGER cancel_subscriptions AFTER $events ON retired_plans FOR EACH ROW EXECUTE FUNCTION cancel_subscriptions();
INSERT INTO plans VALUES (1, 'active');
INSERT INTO subscriptions VALUES (1, 1), (2, 1);
SQL
run_refusable_sql "UPDATE plans SET state = 'retired' WHERE id = 1"
assert_sql "cancelled count" 2 "SELECT count(*) FROM subscriptions WHERE is_cancelled"
echo "as expected"
