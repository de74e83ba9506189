#!/usr/bin/env bash
# Trigger: an abort has met a duplicate, and is verifying. The application inserts the parked row's key with another email, unless it finds that row.
# Promise: resharding.md "`abort` finishes anyway"; guarantees.md 5. No fault.
# Expected: the abort finishes and saves the duplicate. Actual: it fails with "the layouts differ", as does every repetition, also after `resync`.
# WITHOUT_TRIGGER=1 inserts another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/duplicate.bash"
start_abort_with_duplicate
[[ ! ${WITHOUT_TRIGGER:-} ]] || parked_tenant=99
run_sql "INSERT INTO users VALUES (1, $parked_tenant, 'other') ON CONFLICT DO NOTHING RETURNING 1"
inserted_count=$(wc -w <<<"$result")
wait_for_abort
is_move_status '.phase == "aborted"' || report_fault "the abort to finish" "$(grep -A 2 '^pgrekey:' "$work_directory/abort.log")"
run_on_layout current "SELECT count(*) FROM pgrekey.parked_duplicate"
assert_equal "count of saved rows" 1 "$result"
assert_sql "emails of customer 1" "duplicate$( ((inserted_count == 0)) || echo ' other')" "SELECT email FROM users WHERE customer_id = 1 ORDER BY 1"
