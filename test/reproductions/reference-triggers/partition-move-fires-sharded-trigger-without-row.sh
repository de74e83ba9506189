#!/usr/bin/env bash
# A reference row moves between partitions. Its DELETE trigger updates accounts, whose trigger counts the reference rows.
# Expected: 1 1, or a refusal. Actual: 1 0. WITHOUT_TRIGGER=1 runs a DELETE of one of two rows.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

start_cluster --reference-table plans --assume-colocated all <<'SQL'
CREATE TABLE plans (id int, kind int, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind);
CREATE TABLE plans_1 PARTITION OF plans FOR VALUES IN (1);
CREATE TABLE plans_2 PARTITION OF plans FOR VALUES IN (2);
CREATE TABLE accounts (customer_id int PRIMARY KEY, plan_count int);
CREATE FUNCTION reset_counts() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET plan_count = NULL; RETURN NULL; END';
CREATE TRIGGER reset_counts AFTER DELETE ON plans FOR EACH ROW EXECUTE FUNCTION reset_counts();
CREATE FUNCTION count_plans() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.plan_count := (SELECT count(*) FROM plans); RETURN NEW; END';
CREATE TRIGGER count_plans BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION count_plans();
SQL
run_sql "INSERT INTO plans VALUES (1, 1)" "INSERT INTO accounts VALUES (1), (2)"
statements=("UPDATE plans SET kind = 2")
[[ ! ${WITHOUT_TRIGGER:-} ]] || statements=("INSERT INTO plans VALUES (1, 2)" "DELETE FROM plans WHERE kind = 1")
assert_sql_or_refusal "the counts" "1 1" "${statements[@]}" "SELECT plan_count FROM accounts ORDER BY customer_id"
