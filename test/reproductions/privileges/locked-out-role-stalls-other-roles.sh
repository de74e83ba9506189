#!/usr/bin/env bash
# The administrator locks out one role (NOLOGIN, and pg_terminate_backend of its sessions on every shard). That role was the last to open a pooled connection.
# Expected: another role's statements are not affected. Actual: the router's heartbeats log in as the locked role and fail, so another role's read waits 10 s.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10), (2, 20)"
create_login_role analyst secret
create_login_role clerk secret
run_on_layout current "GRANT SELECT ON accounts TO analyst, clerk"
analyst_dsn=$(format_role_dsn analyst secret)
dsn=$analyst_dsn run_sql "SELECT sum(balance) FROM accounts"
sleep 38 # The heartbeat connections of cluster up expire, and the next ones log in as analyst.
dsn=$analyst_dsn run_sql "SELECT sum(balance) FROM accounts"
open_client application "$(format_role_dsn clerk secret)"
query_client application "SELECT sum(balance) FROM accounts"
report_pids=()
for index in 1 2 3; do "${psql_command[@]}" "$analyst_dsn" -c "SELECT pg_sleep(1) FROM accounts" >/dev/null & report_pids+=($!); done
wait "${report_pids[@]}"
if has_trigger; then
    run_on_layout current "ALTER ROLE analyst NOLOGIN" "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'analyst'"
fi
sleep 2
start_seconds=$SECONDS
query_client application "SELECT balance FROM accounts WHERE customer_id = 1"
((SECONDS - start_seconds < 6)) || report_fault "a point read of another role within 6 s" "$((SECONDS - start_seconds)) s"
