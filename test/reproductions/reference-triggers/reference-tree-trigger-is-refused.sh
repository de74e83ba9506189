#!/usr/bin/env bash
# A trigger passes a price to the child plans and then to the plan's own accounts. Each firing writes other rows.
# Expected: every balance is 20, or a refusal that names the trigger.
# WITHOUT_TRIGGER=1 updates a plan without children.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int, is_default boolean DEFAULT false);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE plans SET price = NEW.price WHERE parent_id = NEW.id;
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10, NULL), (2, 10, 1)" "INSERT INTO accounts VALUES (1, 2), (2, 2), (3, 1), (4, 1)"
statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20 20 20"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 2" expected="20 20 0 0"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
