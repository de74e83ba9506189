#!/usr/bin/env bash
# A role has a default role (ALTER ROLE ... SET role, usual for rotated logins). Its client cancels a running UPDATE.
# Expected: 57014, and no change. Actual: the router's pg_cancel_backend runs as the default role and is denied, so the UPDATE runs on and commits.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10)"
create_login_role clerk secret
run_on_layout current "GRANT app TO clerk"
if has_trigger; then run_on_layout current "ALTER ROLE clerk SET role = app"; fi
timeout -s INT 3 "${psql_command[@]}" "$(format_role_dsn clerk secret)" \
    -c "UPDATE accounts SET balance = 0 WHERE customer_id = 1 AND pg_sleep(10) IS NOT NULL" &>/dev/null || true
assert_sql "the balance after a cancelled UPDATE to be" 10 "SELECT balance FROM accounts WHERE customer_id = 1"
