#!/usr/bin/env bash
# The administrator revokes a role membership on every shard while the application is running. Its clients have used SET ROLE before.
# Expected: SET ROLE fails with 42501 in a new session. Actual: it succeeds and reads the role's table, 30 s later too, for as long as pooled connections stay in use.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount integer); INSERT INTO salaries VALUES (1, 9000), (2, 8000)"
create_login_role clerk secret
run_on_layout current "CREATE ROLE payroll" "GRANT SELECT ON salaries TO payroll" "GRANT payroll TO clerk WITH INHERIT FALSE"
dsn=$(format_role_dsn clerk secret)
if has_trigger; then # Concurrent reads open several pooled connections to each shard.
    for index in {1..6}; do "${psql_command[@]}" "$dsn" -c "SET ROLE payroll" -c "SELECT pg_sleep(3) FROM salaries" >/dev/null & done
    wait
fi
run_on_layout current "REVOKE payroll FROM clerk"
for index in {1..15}; do
    sleep 2
    try_sql "SET ROLE payroll" "SELECT sum(amount) FROM salaries" || true
done
[[ $result == 'ERROR 42501'* ]] || report_fault "42501 in a new session 30 s after REVOKE" "the sum $result"
