#!/usr/bin/env bash
# Trigger: an abort has met a duplicate, and then fails, here by a direct CREATE INDEX on a new shard. The operator drops the index,
# and changes the served row through a router, as `conflicts list` advises. Then the operator continues the move.
# Promise: resharding.md "Rows violate a unique index"; guarantees.md 1 and 8.
# Expected: the acknowledged row is served again or saved in pgrekey.parked_duplicate, and the cutover finishes.
# Actual: it is in neither place, `verify` passes, `conflicts list` is empty, and the cutover stays blocked by "rows ... violate a unique index".
# WITHOUT_TRIGGER=1 lets the abort finish.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/duplicate.bash"
start_abort_with_duplicate
new_dsn=$(get_primary_dsns target | sed -n 1p)
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=$new_dsn run_sql "CREATE INDEX users_email ON users (email)"
wait_for_abort
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    run_on_layout current "SELECT count(*) FROM pgrekey.parked_duplicate"; assert_equal "count of saved rows" 1 "$result"; exit
fi
is_move_status '.phase == "streaming"' || fail_setup "the abort has not failed"
dsn=$new_dsn run_sql "DROP INDEX users_email"
run_sql "UPDATE users SET email = 'corrected' WHERE customer_id = 1 AND tenant_id = $served_tenant"
timeout_seconds=20 assert_pgrekey reshard cutover
assert_sql "row count of customer 1" 2 "SELECT count(*) FROM users WHERE customer_id = 1"
