#!/usr/bin/env bash
# Trigger: role clerk updates the shard key of its own table, which has row-level security, so pgrekey_restricted stores the moved row.
# The table's check calls a function that reads another owner's reference table. The control's table has no row-level security.
# Expected: no error shows that table's value. Actual: the function raises it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --reference-table grades <<EOF
CREATE ROLE clerk LOGIN PASSWORD '$verifier';
CREATE SCHEMA clerk AUTHORIZATION clerk;
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE TABLE grades (amount integer PRIMARY KEY);
INSERT INTO grades VALUES (98765);
EOF
dsn=$(format_role_dsn clerk "$dsn")
run_sql "CREATE FUNCTION clerk.is_valid() RETURNS boolean LANGUAGE plpgsql AS \$\$
    BEGIN IF current_user <> 'clerk' THEN RAISE '%', (SELECT max(amount) FROM public.grades); END IF; RETURN true; END \$\$"
run_refusable_sql "BEGIN" "SET LOCAL pgrekey.assume_colocated = 'notes_check'" \
    "CREATE TABLE clerk.notes (customer_id bigint PRIMARY KEY CHECK (clerk.is_valid()))" "COMMIT" "INSERT INTO clerk.notes VALUES (1)"
! has_trigger || run_sql "ALTER TABLE clerk.notes ENABLE ROW LEVEL SECURITY"
try_sql "UPDATE clerk.notes SET customer_id = 2 WHERE customer_id = 1" || true
[[ $result != *98765* ]] || report_fault "no value of table grades" "$result"
