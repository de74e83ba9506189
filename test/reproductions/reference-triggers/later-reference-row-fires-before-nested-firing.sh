#!/usr/bin/env bash
# One UPDATE changes a plan and its child. The leader runs the parent's nested firing before the child's own, and a copy afterwards.
# Expected: both balances are 21, or a refusal. Actual: the second shard has 11.
# WITHOUT_TRIGGER=1 updates only the parent.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int, is_default boolean DEFAULT false);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    UPDATE plans SET price = NEW.price WHERE parent_id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10, NULL), (2, 20, 1)" "INSERT INTO accounts VALUES (1, 2), (2, 2)"
statement="UPDATE plans SET price = price + 1" expected="21 21"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 11 WHERE id = 1" expected="11 11"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
