#!/usr/bin/env bash
# A copy fires AFTER DELETE before it inserts a reference row into its new partition, so a trigger that tests for that row deletes sharded rows.
# Expected: both accounts remain, or a refusal. Actual: the second shard deletes its account.
# WITHOUT_TRIGGER=1 keeps the row in its partition.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int, price int, status text DEFAULT 'active', PRIMARY KEY (id, status)) PARTITION BY LIST (status);
CREATE TABLE active_plans PARTITION OF plans FOR VALUES IN ('active', 'trial');
CREATE TABLE archived_plans PARTITION OF plans DEFAULT;
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION delete_accounts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NOT EXISTS (SELECT FROM plans WHERE id = OLD.id) THEN DELETE FROM accounts WHERE plan_id = OLD.id; END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER delete_accounts AFTER DELETE ON plans FOR EACH ROW EXECUTE FUNCTION delete_accounts();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET status = 'archived', price = 20 WHERE id = 1" expected="0 0"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET status = 'trial', price = 20 WHERE id = 1" expected="0 0"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
