#!/usr/bin/env bash
# A reference table's BEFORE trigger writes accounts before and after it fires a second trigger that writes them too.
# Expected: the balances 40 40, or the refusal of bb0fcaa. WITHOUT_TRIGGER=1 uses an AFTER trigger.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

timing=BEFORE; [[ ! ${WITHOUT_TRIGGER:-} ]] || timing=AFTER
start_cluster --reference-table plans --reference-table prices --assume-colocated all <<SQL
CREATE TABLE plans (id int PRIMARY KEY, price int, deleted_at date);
CREATE TABLE prices (id int PRIMARY KEY, price int);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION store_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE plan_id = NEW.id;
    UPDATE prices SET price = NEW.price WHERE id = NEW.id;
    UPDATE accounts SET balance = balance * 2 WHERE plan_id = NEW.id;
    RETURN NEW; END';
CREATE TRIGGER store_price $timing UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION store_price();
CREATE FUNCTION store_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER store_balance AFTER UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION store_balance();
SQL
run_sql "INSERT INTO plans VALUES (1, 10)" "INSERT INTO prices VALUES (1, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
assert_sql_or_refusal "the balances" "40 40" "UPDATE plans SET price = 20" "SELECT balance FROM accounts ORDER BY customer_id"
