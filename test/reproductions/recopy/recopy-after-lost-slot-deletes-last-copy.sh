#!/usr/bin/env bash
# Trigger: `verify` has reported that a follower may have the last copy of a row. Then the owner loses its slot, and is copied again.
# Expected: the row stays until `resync --discard-follower-rows`. Actual: the automatic recopy deletes it without a confirmation.
# WITHOUT_TRIGGER=1 keeps the slot, and runs `resync` without the flag.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lastcopy.bash"
start_move_with_last_copy
if has_trigger; then
    stream='.sources[] | select(.direction == "reverse")'
    generation=$(get_move_status "$stream.generation")
    drop_logical_slot "$(get_primary_dsns target)"
    # A timeout is no error, because the recopy may wait for a confirmation.
    wait_until 40 is_move_status "$stream | .generation > $generation and .state == \"streaming\"" || true
else
    try_pgrekey reshard resync || true
fi
assert_last_copy_exists "after the recopy"
