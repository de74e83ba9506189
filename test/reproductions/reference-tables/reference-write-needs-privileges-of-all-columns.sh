#!/usr/bin/env bash
# Three writes to reference tables that PostgreSQL allows a role: an UPDATE of the one column that it may update, a DELETE that
# cascades to a table on which it has no privilege, and a DELETE of rows that its policies let it delete but not select. No move runs.
# Expected: success, or a refusal with 0A000. Actual: the other shards store the changed rows with the client's own privileges and
# policies, so the first two get 42501 and the third XX001 "the copies differ", although they are equal.
# WITHOUT_TRIGGER=1 gives the role all privileges and an unrestricted policy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
schema="CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE plans (id integer PRIMARY KEY, price integer, description text);
CREATE TABLE plan_features (plan_id integer PRIMARY KEY REFERENCES plans ON DELETE CASCADE);
CREATE TABLE tokens (id integer PRIMARY KEY, is_expired boolean);
INSERT INTO plans VALUES (1, 10, 'a'), (2, 20, 'b'); INSERT INTO plan_features VALUES (2); INSERT INTO tokens VALUES (1, true), (2, false);
CREATE ROLE editor LOGIN PASSWORD '$verifier';
GRANT SELECT, DELETE, UPDATE (description) ON plans TO editor; GRANT SELECT, DELETE ON tokens TO editor;
ALTER TABLE tokens ENABLE ROW LEVEL SECURITY;
CREATE POLICY purge ON tokens FOR DELETE USING (is_expired); CREATE POLICY valid ON tokens FOR SELECT USING (NOT is_expired);"
has_trigger || schema+="GRANT ALL ON plans, plan_features TO editor; CREATE POLICY every_row ON tokens USING (true);"
statements=("UPDATE plans SET description = 'c' WHERE id = 1" "DELETE FROM plans WHERE id = 2" "DELETE FROM tokens")
start_server 0
dsn=${admin_dsns[0]} run_sql "$schema" "SET ROLE editor" "${statements[@]}"
start_cluster --reference-table plans --reference-table plan_features --reference-table tokens <<<"$schema"
dsn=$(format_role_dsn editor "$dsn")
errors=''
for statement in "${statements[@]}"; do try_sql "$statement" || is_sql_refusal || errors+="$result; "; done
[[ ! $errors ]] || report_fault "three successes, as on PostgreSQL" "$errors"
