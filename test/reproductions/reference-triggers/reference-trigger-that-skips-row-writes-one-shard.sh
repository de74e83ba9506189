#!/usr/bin/env bash
# A soft-delete trigger of a reference table archives the plan, ends its subscriptions, and returns NULL.
# Promise: sql.md "Reference tables"; guarantees.md 6. Expected: both subscriptions have ended, or a refusal.
# Actual: only those on the first shard have. The other shards store the UPDATE of the plan, and never fire the DELETE trigger.
# WITHOUT_TRIGGER=1 lets the trigger return OLD.
. "$(dirname "$0")/../lib.sh"
ending="UPDATE plans SET is_archived = true WHERE id = OLD.id; RETURN NULL"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || ending="RETURN OLD"
start_cluster --reference-table plans --assume-colocated archive_plan <<SQL
CREATE TABLE plans (id int PRIMARY KEY, is_archived boolean DEFAULT false);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int, has_ended boolean DEFAULT false);
CREATE FUNCTION archive_plan() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE subscriptions SET has_ended = true WHERE plan_id = OLD.id; $ending; END';
CREATE TRIGGER archive_plan BEFORE DELETE ON plans FOR EACH ROW EXECUTE FUNCTION archive_plan();
SQL
run_sql "INSERT INTO plans VALUES (1)" "INSERT INTO subscriptions VALUES (1, 1), (2, 1)"
run_refusable_sql "DELETE FROM plans WHERE id = 1"
assert_sql "has_ended" "t t" "SELECT has_ended FROM subscriptions ORDER BY customer_id"
echo "as expected"
