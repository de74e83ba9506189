#!/usr/bin/env bash
# A copy runs a nested trigger after the outer one has ended, so another write of the sharded row is the last.
# WITHOUT_TRIGGER=1 uses a price that needs no nested update.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --reference-table budgets --assume-colocated propagate_price <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, version int DEFAULT 0);
CREATE TABLE budgets (plan_id int PRIMARY KEY, amount int CHECK (amount >= 0));
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.price > 50 THEN UPDATE plans SET price = 50 WHERE id = NEW.id; END IF;
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10), (3, 10)" "INSERT INTO budgets VALUES (1, 50)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET price = 110 WHERE id = 1" expected="110 110"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
