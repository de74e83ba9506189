#!/usr/bin/env bash
# A trigger with EXCEPTION WHEN OTHERS skips its reference write by IF. No error occurs.
# Expected: both balances are 10, or a refusal that names the trigger.
# WITHOUT_TRIGGER=1 changes the price, so the trigger runs that write.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --reference-table budgets --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int, is_default boolean DEFAULT false);
CREATE TABLE budgets (plan_id int PRIMARY KEY, amount int);
INSERT INTO budgets VALUES (1, 50);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.price <> OLD.price THEN UPDATE budgets SET amount = NEW.price WHERE plan_id = NEW.id; END IF;
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    RETURN NULL;
    EXCEPTION WHEN OTHERS THEN RAISE WARNING 'propagate_price failed: %', SQLERRM;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET is_default = true WHERE id = 1" expected="10 10"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
