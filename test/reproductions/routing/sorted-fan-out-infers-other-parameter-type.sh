#!/usr/bin/env bash
# Trigger: an unnamed fan-out with untyped parameters (node-postgres, Rails, psql's \bind) uses one parameter in WHERE and in ORDER BY:
#   the invoices that were sent since a time, the overdue ones first. No move or fault is needed.
# Promise: sql.md, first paragraph; guarantees.md "Differences from one server".
# Expected: the two invoices of the afternoon. Actual: also those of the morning. The router copies the sort key into the select list,
#   which PostgreSQL analyzes before WHERE, so $1 becomes a date instead of a timestamptz.
# WITHOUT_TRIGGER=1 names the statement, so that the router describes it. Needs the psql of PostgreSQL 18.
. "$(dirname "$0")/../lib.sh"
schema="CREATE TABLE invoices (id int, customer_id bigint, sent_at timestamptz, due_date date)"
start_cluster <<<"$schema"
start_server 0
dsn=${admin_dsns[0]} run_sql "$schema"
command='\bind 2025-03-01T12:00Z \g'
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || command=$'\\parse list_invoices\n\\bind_named list_invoices 2025-03-01T12:00Z \\g'
list_invoices() { # DSN; sets $result to the IDs
    dsn=$1 run_sql "INSERT INTO invoices VALUES (1, 1, '2025-03-01 09:00Z', '2025-04-01'), (2, 2, '2025-03-01 10:00Z', '2025-04-01'),
        (3, 1, '2025-03-01 15:00Z', '2025-04-01'), (4, 2, '2025-03-01 16:00Z', '2025-02-01')"
    result=$("${psql_command[@]}" -v ON_ERROR_STOP=1 "$1" <<<"SELECT id FROM invoices WHERE sent_at >= \$1 ORDER BY due_date >= \$1, id $command" | paste -sd ' ')
}
list_invoices "${admin_dsns[0]}"
expected=$result
list_invoices "$dsn"
assert_equal "the invoices" "$expected" "$result"
echo "as expected"
