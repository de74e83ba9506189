#!/usr/bin/env bash
# A client runs SET ROLE. Its pool resets the connection with SET SESSION AUTHORIZATION DEFAULT and RESET ALL, the documented parts of DISCARD ALL.
# Expected: the login's own role, and 42501 for the other role's table. Actual: the role stays, and the connection's next user reads that table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount integer); INSERT INTO salaries VALUES (1, 9000)"
create_login_role clerk secret
run_on_layout current "CREATE ROLE payroll" "GRANT SELECT ON salaries TO payroll" "GRANT payroll TO clerk WITH INHERIT FALSE"
dsn=$(format_role_dsn clerk secret)
reset="SET SESSION AUTHORIZATION DEFAULT; RESET ALL"
has_trigger || reset="DISCARD ALL"
assert_sqlstate_or_refusal "a read after the reset" 42501 "SET ROLE payroll" "$reset" "SELECT amount FROM salaries"
