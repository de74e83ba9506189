#!/usr/bin/env bash
# Trigger: a BEFORE trigger skips an update unless the row's customer has an account. An update assigns a customer of another shard.
# Expected: the row is updated, or a refusal. Actual: UPDATE 0, because the trigger runs on the row's present shard.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated all <<'SQL'
CREATE TABLE accounts (customer_id bigint PRIMARY KEY);
CREATE TABLE licenses (customer_id bigint PRIMARY KEY);
CREATE FUNCTION require_account() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN IF EXISTS (SELECT FROM accounts WHERE customer_id = NEW.customer_id) THEN RETURN NEW; END IF; RETURN NULL; END';
CREATE TRIGGER require_account BEFORE UPDATE ON licenses FOR EACH ROW EXECUTE FUNCTION require_account();
SQL
run_sql "INSERT INTO accounts VALUES (1), (2)" "INSERT INTO licenses VALUES (1)"
assert_sql_or_refusal "the customer" 2 "UPDATE licenses SET customer_id = 2 WHERE customer_id = 1 RETURNING customer_id"
