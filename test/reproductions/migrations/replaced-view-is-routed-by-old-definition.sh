#!/usr/bin/env bash
# Trigger: a query of a view waits for the lock of a migration that replaces the view. No move and no fault.
# Promise: PostgreSQL's answer or a refusal.
# Expected: the count of the new definition, 2. Actual: the new definition runs on the shard of the old one, and counts only that shard's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<'SQL'
CREATE TABLE settings (name text PRIMARY KEY);
CREATE TABLE customer_settings (customer_id bigint, tenant_id bigint, name text, PRIMARY KEY (customer_id, name));
SQL
run_on_both "CREATE VIEW all_settings AS SELECT name FROM settings" "INSERT INTO settings VALUES ('a'), ('b'), ('c')" "INSERT INTO customer_settings VALUES (1, 1, 'x'), (2, 1, 'y')"
run_scenario() { # CLIENT_PREFIX DSN
    open_client "$1_migration" "$2"; open_client "$1_reader" "$2"
    query_client "$1_migration" "BEGIN; CREATE OR REPLACE VIEW all_settings AS SELECT name FROM customer_settings"
    has_trigger || query_client "$1_migration" "COMMIT; BEGIN"
    send_query "$1_reader" "SELECT count(*) FROM all_settings"
    sleep 0.5
    query_client "$1_migration" "COMMIT"
    read_client_or_accept_refusal "$1_reader"
}
run_scenario control "$control_dsn"; expected=$result
run_scenario router "$dsn"
assert_equal "count" "$expected" "$result"
