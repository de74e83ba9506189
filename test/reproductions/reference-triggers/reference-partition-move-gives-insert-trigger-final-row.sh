#!/usr/bin/env bash
# After an update across partitions, a copy's BEFORE INSERT trigger reads the leader's final NEW.
# Expected: both balances are 20, or a refusal. Actual: the second shard has 21.
# WITHOUT_TRIGGER=1 keeps the row in its partition.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int, price int, status text DEFAULT 'active', PRIMARY KEY (id, status)) PARTITION BY LIST (status);
CREATE TABLE active_plans PARTITION OF plans FOR VALUES IN ('active', 'trial');
CREATE TABLE archived_plans PARTITION OF plans DEFAULT;
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_id int, balance int DEFAULT 0);
INSERT INTO plans VALUES (1, 10), (2, 10);
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = NEW.price WHERE plan_id = NEW.id;
    NEW.price := NEW.price + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER add_fee BEFORE INSERT ON plans FOR EACH ROW EXECUTE FUNCTION add_fee();
SQL
run_sql "INSERT INTO accounts VALUES (1, 1), (2, 1)"
statement="UPDATE plans SET status = 'archived', price = 20 WHERE id = 1" expected="20 20"
[[ -z ${WITHOUT_TRIGGER:-} ]] || statement="UPDATE plans SET status = 'trial', price = 20 WHERE id = 1" expected="0 0"
run_refusable_sql "$statement"
assert_sql "the balances" "$expected" "SELECT balance FROM accounts ORDER BY customer_id"
