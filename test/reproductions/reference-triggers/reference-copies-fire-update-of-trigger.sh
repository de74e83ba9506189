#!/usr/bin/env bash
# A reference table has a trigger AFTER UPDATE OF price, which gives the plan's subscriptions that price. A client updates only the name.
# Promise: sql.md "Reference tables"; guarantees.md "Differences from one server".
# Expected: the trigger does not fire, and both subscriptions keep price 5. Actual: it fires on every shard but the first, and overwrites the price.
# WITHOUT_TRIGGER=1 gives the trigger the condition WHEN (OLD.price <> NEW.price) instead of the column list.
. "$(dirname "$0")/../lib.sh"
event="UPDATE OF price ON plans FOR EACH ROW"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || event="UPDATE ON plans FOR EACH ROW WHEN (OLD.price <> NEW.price)"
start_cluster --reference-table plans --assume-colocated copy_price <<SQL
CREATE TABLE plans (id int PRIMARY KEY, name text, price int);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int REFERENCES plans, price int);
CREATE FUNCTION copy_price() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE subscriptions SET price = NEW.price WHERE plan_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER copy_price AFTER $event EXECUTE FUNCTION copy_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 'basic', 10)" "INSERT INTO subscriptions VALUES (1, 1, 5), (2, 1, 5)"
run_refusable_sql "UPDATE plans SET name = 'starter'"
assert_sql "prices" "5 5" "SELECT price FROM subscriptions ORDER BY customer_id"
echo "as expected"
