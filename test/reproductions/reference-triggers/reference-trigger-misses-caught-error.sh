#!/usr/bin/env bash
# A copy skips a trigger's write to a reference table, and so runs the sharded write that the leader's exception handler has skipped.
# WITHOUT_TRIGGER=1 uses a price that violates no check.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --reference-table budgets --assume-colocated propagate_price <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, version int DEFAULT 0);
CREATE TABLE budgets (plan_id int PRIMARY KEY, amount int CHECK (amount >= 0));
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    BEGIN
        UPDATE budgets SET amount = amount - NEW.price WHERE plan_id = NEW.id;
        UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    EXCEPTION WHEN OTHERS THEN RAISE WARNING 'the budget is too small';
    END;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10), (3, 10)" "INSERT INTO budgets VALUES (1, 50)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET price = 110 WHERE id = 1" expected="0 0"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
