#!/usr/bin/env bash
# Trigger: a migration locks a table by ALTER TABLE, reads it, meets a lock timeout in a later DDL statement, and then writes what it read.
# Expected: a concurrent UPDATE waits for the commit, so the balance is 150. Actual: it is acknowledged inside the migration, and overwritten.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<'SQL'
CREATE TABLE accounts (customer_id bigint PRIMARY KEY, tenant_id bigint, balance int);
CREATE TABLE notes (customer_id bigint PRIMARY KEY, tenant_id bigint);
SQL
run_on_both "INSERT INTO accounts VALUES (1, 1, 100)"
run_scenario() { # CLIENT_PREFIX DSN
    local name balance
    for name in migration blocker writer; do open_client "$1_$name" "$2"; done
    query_client "$1_blocker" "BEGIN"
    if has_trigger; then query_client "$1_blocker" "INSERT INTO notes VALUES (1, 1)"; fi
    query_client "$1_migration" "BEGIN; ALTER TABLE accounts ADD COLUMN balance_cents bigint"
    query_client "$1_migration" "SELECT balance FROM accounts WHERE customer_id = 1"; balance=$result
    send_query "$1_writer" "UPDATE accounts SET balance = balance + 50, tenant_id = 1 WHERE customer_id = 1"
    sleep 0.3
    send_query "$1_migration" "ALTER TABLE notes ADD COLUMN body text"
    sleep 1
    query_client "$1_blocker" "COMMIT"
    read_client_or_accept_refusal "$1_migration"
    query_refusable_client "$1_migration" "UPDATE accounts SET balance = $balance, balance_cents = $balance * 100 WHERE customer_id = 1; COMMIT"
    read_client_or_accept_refusal "$1_writer"
}
run_scenario control "$control_dsn"
run_scenario router "$dsn"
assert_same_result "balance" "SELECT balance FROM accounts"
