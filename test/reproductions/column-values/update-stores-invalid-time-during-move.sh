#!/usr/bin/env bash
# During a move, an autocommit UPDATE by both keys stores a timestamp(0) that rounds beyond the type's range, so its text is no valid input.
# The row trigger refuses such a value, but the router skips that trigger for an update that changes no key.
# Expected: the update is refused, or the move finishes. Actual: it succeeds, and the cutover never finishes.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, valid_until timestamp(0), PRIMARY KEY (customer_id, tenant_id, id));
SQL
run_sql "INSERT INTO invoices SELECT i, i, i FROM generate_series(1, 20) i"
start_move
update="UPDATE invoices SET valid_until = timestamp '294276-12-31 23:59:59.999999' WHERE customer_id = 1 AND tenant_id = 1 AND id = 1"
[[ -z ${WITHOUT_TRIGGER:-} ]] || update="BEGIN; $update; COMMIT" # A transaction block keeps the row trigger.
try_sql "$update" || is_sql_refusal || fail_setup "$result"
timeout_seconds=20 assert_pgrekey reshard cutover
