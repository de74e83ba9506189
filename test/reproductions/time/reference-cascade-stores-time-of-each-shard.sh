#!/usr/bin/env bash
# The delete of a reference row sets a column of sharded rows to NULL, whose trigger stores now().
# Promise: sql.md "The current time". Expected: one value on all shards, or a refusal. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 sets the column to NULL by an UPDATE.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int REFERENCES plans ON DELETE SET NULL, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON subscriptions FOR EACH ROW EXECUTE FUNCTION set_updated_at();
SQL
run_sql "INSERT INTO plans VALUES (1)" "INSERT INTO subscriptions VALUES (1, 1), (2, 1)"
statement="DELETE FROM plans"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || statement="UPDATE subscriptions SET plan_id = NULL"
assert_sql_or_refusal "rows with the transaction's time" 2 BEGIN "$statement" "SELECT count(*) FROM subscriptions WHERE updated_at = now()" COMMIT
echo "as expected"
