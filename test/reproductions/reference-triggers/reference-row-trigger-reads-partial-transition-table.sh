#!/usr/bin/env bash
# On a copy, the transition table of a reference table's row trigger has one row instead of all rows of the statement.
# WITHOUT_TRIGGER=1 updates one row.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --reference-table budgets --assume-colocated propagate_price <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int, version int DEFAULT 0);
CREATE TABLE budgets (plan_id int PRIMARY KEY, amount int CHECK (amount >= 0));
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = (SELECT sum(price) FROM new_rows) WHERE plan_id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans REFERENCING NEW TABLE AS new_rows FOR EACH ROW EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10), (3, 10)" "INSERT INTO budgets VALUES (1, 50)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET price = 20" expected="60 60"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
