#!/usr/bin/env bash
# Trigger: SELECT on pg_roles is revoked from PUBLIC. The administrator renames a role that has used a router,
# and creates a role of the former name with another password and without grants. The new role logs in through that router.
# Expected: it gets 42501 for the renamed role's table. Actual: it gets a pooled connection of the renamed role, and reads the table.
# WITHOUT_TRIGGER=1 leaves pg_roles readable.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster --shards 1 <<<"CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount bigint); INSERT INTO salaries VALUES (1, 1000)"
if has_trigger; then run_on_layout current "REVOKE SELECT ON pg_catalog.pg_roles FROM PUBLIC"; fi
salary_sql="SELECT amount FROM salaries WHERE customer_id = 1"
create_login_role analyst first
run_on_layout current "GRANT SELECT ON salaries TO analyst"
dsn=$(format_role_dsn analyst first) wait_until 15 try_sql "$salary_sql" || fail_setup "the first role's read: $result"
run_on_layout current "ALTER ROLE analyst RENAME TO former_analyst"
create_login_role analyst second
sleep 3 # A changed privilege may take 2 s to reach new sessions.
dsn=$(format_role_dsn analyst second) wait_until 15 try_sql "SELECT 1" || fail_setup "the new role's login: $result"
dsn=$(format_role_dsn analyst second) assert_sqlstate_or_refusal "the new role's read" 42501 "$salary_sql"
