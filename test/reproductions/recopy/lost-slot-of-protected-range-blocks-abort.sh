#!/usr/bin/env bash
# Trigger: `verify` has reported that a follower may have the last copy of a row. Then the owner loses its slot. WITHOUT_TRIGGER=1 keeps it.
# Expected: after the operator has written the row again, `resync --discard-follower-rows` and `abort` finish.
# Actual: the resync needs a running stream, and the stream waits for the resync, so the move can never be aborted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lastcopy.bash"
start_move_with_last_copy
if has_trigger; then
    drop_logical_slot "$(get_primary_dsns target)"
    wait_until 30 is_move_status 'tostring | contains("record the recopy in the map")' || fail_setup "the stream does not wait for a resync"
fi
run_sql "INSERT INTO orders VALUES (42, 42), (101, 101)"
assert_pgrekey reshard resync --discard-follower-rows
assert_pgrekey reshard abort
assert_sql "row count" 101 "SELECT count(*) FROM orders"
