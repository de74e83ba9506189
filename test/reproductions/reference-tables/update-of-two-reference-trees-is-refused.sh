#!/usr/bin/env bash
# A trigger passes a price to a plan's accounts and then to its children. One statement updates two independent plans.
# Expected: 20 20, or a refusal that names the trigger. WITHOUT_TRIGGER=1 selects the accounts by one equality.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='IN (OLD.id, NEW.id)'; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition='= NEW.id'
start_cluster --reference-table plans --assume-colocated all <<SQL
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id $condition;
    UPDATE plans SET price = NEW.price WHERE parent_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10, NULL), (2, 10, 1), (3, 10, NULL), (4, 10, 3)" "INSERT INTO accounts VALUES (1, 2), (2, 4)"
assert_sql_or_refusal "the balances" "20 20" "UPDATE plans SET price = 20 WHERE parent_id IS NULL" "SELECT balance FROM accounts ORDER BY customer_id"
