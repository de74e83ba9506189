#!/usr/bin/env bash
# Two firings select accounts by different plans, but a trigger of accounts changes the plan, so that both write one row.
# Expected: 60 60, or the refusal of bb0fcaa. Actual: 60 20. WITHOUT_TRIGGER=1 keeps the plan.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

plan_id=1 expected="60 60"; [[ ! ${WITHOUT_TRIGGER:-} ]] || plan_id=2 expected="20 20"
start_cluster --reference-table plans --assume-colocated all <<SQL
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE plans SET price = NEW.price WHERE parent_id = NEW.id;
    UPDATE accounts SET balance = balance * 2 + NEW.price WHERE plan_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
CREATE FUNCTION change_plan() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.plan_id := $plan_id; RETURN NEW; END';
CREATE TRIGGER change_plan BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION change_plan();
SQL
run_sql "INSERT INTO plans VALUES (1, 10, NULL), (2, 10, 1)" "INSERT INTO accounts VALUES (1, 2), (2, 2)"
assert_sql_or_refusal "the balances" "$expected" "UPDATE plans SET price = 20 WHERE id = 1" "SELECT balance FROM accounts ORDER BY customer_id"
