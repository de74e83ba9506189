#!/usr/bin/env bash
# Trigger: role clerk updates the shard key of its own table, which has row-level security, so pgrekey_restricted stores the moved row.
# The table's check calls a function that grants a privilege on another owner's table. The control's table has no row-level security.
# Expected: clerk cannot read that table afterwards.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<EOF
CREATE ROLE clerk LOGIN PASSWORD '$verifier';
CREATE SCHEMA clerk AUTHORIZATION clerk;
CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount integer);
EOF
dsn=$(format_role_dsn clerk "$dsn")
run_sql "CREATE FUNCTION clerk.is_valid() RETURNS boolean LANGUAGE plpgsql AS \$\$
    BEGIN IF current_user <> 'clerk' THEN GRANT SELECT ON public.salaries TO clerk; END IF; RETURN true; END \$\$"
run_sql "BEGIN" "SET LOCAL pgrekey.assume_colocated = 'notes_check'" \
    "CREATE TABLE clerk.notes (customer_id bigint PRIMARY KEY CHECK (clerk.is_valid()))" "COMMIT" "INSERT INTO clerk.notes VALUES (1)"
! has_trigger || run_sql "ALTER TABLE clerk.notes ENABLE ROW LEVEL SECURITY"
try_sql "UPDATE clerk.notes SET customer_id = 2 WHERE customer_id = 1" || true
! try_sql "SELECT count(*) FROM salaries WHERE customer_id = 2" || report_fault "42501" "a readable table"
