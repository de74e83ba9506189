#!/usr/bin/env bash
# Trigger: the role has idle_session_timeout = 2s. A client holds a session-level advisory lock while it runs one statement of 5 s.
# The router keeps the lock on another connection, which is idle, so the server ends it. No move and no fault.
# Expected: invoice numbers 1 and 2 as on PostgreSQL, or an error of the first INSERT.
# Actual: a second client gets the lock meanwhile, and both acknowledged invoices have number 1. WITHOUT_TRIGGER=1 omits the timeout.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, number int, PRIMARY KEY (customer_id, id))"
if has_trigger; then run_on_layout current "ALTER ROLE app SET idle_session_timeout = '2s'"; run_pgrekey cluster down; run_pgrekey cluster up; fi
format_insert() { # ID DURATION_SECONDS
    echo "INSERT INTO invoices SELECT 1, $1, next_number FROM (SELECT coalesce(max(number), 0) + 1 AS next_number FROM invoices WHERE customer_id = 1) numbers, pg_sleep($2)"
}
open_client first "$dsn"
query_refusable_client first "SELECT pg_advisory_lock(7)"
send_query first "$(format_insert 1 5)"
("${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -c "SELECT pg_advisory_lock(7)" -c "$(format_insert 2 0)" &>"$work_directory/second.out") &
second_pid=$!
read_result first
[[ $result != *ERROR* && $result != *FATAL* ]] || accept_refusal
send_query first "SELECT pg_advisory_unlock(7)"
wait "$second_pid" || fail_setup "the second client: $(cat "$work_directory/second.out")"
assert_sql "invoice numbers" "1 2" "SELECT number FROM invoices WHERE customer_id = 1 ORDER BY id"
