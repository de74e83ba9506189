#!/usr/bin/env bash
# After a cutover, an autocommit UPDATE by the new key stores a timetz with an offset of 20 hours, whose text is no valid input.
# The row trigger refuses such a value, but the router skips that trigger for an update that changes no key.
# Expected: the update is refused, or the abort finishes. Actual: it succeeds, and the abort stays blocked.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, reminder_time timetz, PRIMARY KEY (customer_id, tenant_id, id));
SQL
run_sql "INSERT INTO invoices SELECT i, i, i, '10:00+00' FROM generate_series(1, 20) i"
run_move
update="UPDATE invoices SET reminder_time = reminder_time AT TIME ZONE interval '20 hours' WHERE tenant_id = 1"
[[ -z ${WITHOUT_TRIGGER:-} ]] || update="BEGIN; $update; COMMIT" # A transaction block keeps the row trigger.
try_sql "$update" || is_sql_refusal || fail_setup "$result"
timeout_seconds=20 assert_pgrekey reshard abort
