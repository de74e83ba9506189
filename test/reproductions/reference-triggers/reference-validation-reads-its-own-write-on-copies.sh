#!/usr/bin/env bash
# A copy stores a BEFORE trigger's reference write before it fires that trigger, so the trigger's validation fails for a valid update.
# Expected: both balances are 30, or a refusal. Actual: P0001.
# WITHOUT_TRIGGER=1 uses a price that the budget covers twice.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --reference-table budgets --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int, is_default boolean DEFAULT false);
CREATE TABLE budgets (plan_id int PRIMARY KEY, amount int);
INSERT INTO budgets VALUES (1, 50);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION charge_budget() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT amount FROM budgets WHERE plan_id = NEW.id) < NEW.price THEN RAISE EXCEPTION 'price exceeds the budget'; END IF;
    UPDATE budgets SET amount = amount - NEW.price WHERE plan_id = NEW.id;
    RETURN NEW;
END $$;
CREATE TRIGGER charge_budget BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION charge_budget();
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET price = 30 WHERE id = 1" expected="30 30"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
