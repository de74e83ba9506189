#!/usr/bin/env bash
# Trigger: on attached shards, the administrator renames a role that has an open session, and creates a role with the former name and password
# and a new grant. The router's idle connections end, as by idle_session_timeout. WITHOUT_TRIGGER=1 creates no such role.
# Expected: the open session gets 42501 for the new role's table, or ends. Actual: it reads the table as the new role.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE analyst LOGIN PASSWORD 'web'"
attach_flags+=(--role analyst=WEB_PASSWORD)
attach_servers 0 <<<"CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount bigint); INSERT INTO salaries VALUES (1, 1000)"
salary_sql="SELECT amount FROM salaries WHERE customer_id = 1"
open_client former "postgres://analyst:web@${dsn#*@}"
send_query former "$salary_sql"; read_result former
[[ $result == 'ERROR 42501'* ]] || fail_setup "the first role's read did not fail with 42501: $result"
dsn=${admin_dsns[0]}
run_sql "ALTER ROLE analyst RENAME TO former_analyst"
[[ ${WITHOUT_TRIGGER:-} ]] || run_sql "CREATE ROLE analyst LOGIN PASSWORD 'web'" "GRANT SELECT ON salaries TO analyst"
run_sql "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'former_analyst'"
send_query former "$salary_sql"
read -r -t 30 -u "${client_outputs[former]}" result || fail_setup "the open session did not answer within 30 s"
[[ $result =~ ERROR|FATAL|closed ]] || report_fault "42501 or the end of the renamed role's session" "the salary $result"
