#!/usr/bin/env bash
# A reference table's trigger has a WHEN clause on unchanged fields. It fires a second trigger, and then writes the same accounts.
# Expected: the balances 40 40, or the refusal of bb0fcaa. Actual: 40 20. WITHOUT_TRIGGER=1 omits the clause.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition="WHEN (OLD.deleted_at IS NULL AND NEW.deleted_at IS NULL)"; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition=''
start_cluster --reference-table plans --reference-table prices --assume-colocated all <<SQL
CREATE TABLE plans (id int PRIMARY KEY, price int, deleted_at date);
CREATE TABLE prices (id int PRIMARY KEY, price int);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION store_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE prices SET price = NEW.price WHERE id = NEW.id;
    UPDATE accounts SET balance = balance * 2 WHERE plan_id = NEW.id;
    RETURN NULL; END';
CREATE TRIGGER store_price AFTER UPDATE ON plans FOR EACH ROW $condition EXECUTE FUNCTION store_price();
CREATE FUNCTION store_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER store_balance AFTER UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION store_balance();
SQL
run_sql "INSERT INTO plans VALUES (1, 10)" "INSERT INTO prices VALUES (1, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
assert_sql_or_refusal "the balances" "40 40" "UPDATE plans SET price = 20" "SELECT balance FROM accounts ORDER BY customer_id"
