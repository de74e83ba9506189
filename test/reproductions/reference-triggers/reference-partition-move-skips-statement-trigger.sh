#!/usr/bin/env bash
# A copy stores an update across partitions by a DELETE and an INSERT, which fire no statement trigger for UPDATE.
# Expected: both balances are 20, or a refusal. Actual: the second shard has 0.
# WITHOUT_TRIGGER=1 keeps the row in its partition.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int, price int, status text DEFAULT 'active', PRIMARY KEY (id, status)) PARTITION BY LIST (status);
CREATE TABLE active_plans PARTITION OF plans FOR VALUES IN ('active', 'trial');
CREATE TABLE archived_plans PARTITION OF plans DEFAULT;
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
CREATE FUNCTION propagate_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = new_rows.price FROM new_rows WHERE plan_id = new_rows.id;
    RETURN NULL;
END $$;
CREATE TRIGGER propagate_price AFTER UPDATE ON plans REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION propagate_price();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 10)" "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET status = 'archived', price = 20 WHERE id = 1" expected="20 20"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET status = 'trial', price = 20 WHERE id = 1" expected="20 20"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
