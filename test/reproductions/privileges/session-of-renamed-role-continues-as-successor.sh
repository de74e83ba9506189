#!/usr/bin/env bash
# Trigger: the administrator renames a role that has an open session, and creates a role of the former name with another password
# and a new grant. The new role logs in through the same router.
# Expected: the open session gets 42501 for the new role's table, or ends. Actual: it reads the table as the new role.
# WITHOUT_TRIGGER=1 omits the new role's login.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster --shards 1 <<<"CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount bigint); INSERT INTO salaries VALUES (1, 1000)"
salary_sql="SELECT amount FROM salaries WHERE customer_id = 1"
create_login_role analyst first
open_client former "$(format_role_dsn analyst first)"
send_query former "$salary_sql"; read_result former
[[ $result == 'ERROR 42501'* ]] || fail_setup "the first role's read did not fail with 42501: $result"
run_on_layout current "ALTER ROLE analyst RENAME TO former_analyst"
create_login_role analyst second
run_on_layout current "GRANT SELECT ON salaries TO analyst"
if has_trigger; then dsn=$(format_role_dsn analyst second) wait_until 15 try_sql "$salary_sql" || fail_setup "the new role's read: $result"; fi
send_query former "$salary_sql"
read -r -t 30 -u "${client_outputs[former]}" result || fail_setup "the open session did not answer within 30 s"
[[ $result =~ ERROR|FATAL|closed ]] || report_fault "42501 or the end of the renamed role's session" "the salary $result"
