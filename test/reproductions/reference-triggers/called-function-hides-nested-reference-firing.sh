#!/usr/bin/env bash
# As nested-reference-triggers-run-in-reverse-order, but both writes are in a function that the trigger calls.
# Expected: both balances are 110, or a refusal. Actual: the second shard has 50.
# WITHOUT_TRIGGER=1 uses a price that needs no nested update.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, parent_id int, is_default boolean DEFAULT false);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION store_price(changed_id int, new_price int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    IF new_price > 50 THEN UPDATE plans SET price = 50 WHERE id = changed_id; END IF;
    UPDATE accounts SET balance = new_price WHERE plan_id = changed_id;
END $$;
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM store_price(NEW.id, NEW.price);
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET price = 110 WHERE id = 1" expected="110 110"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
