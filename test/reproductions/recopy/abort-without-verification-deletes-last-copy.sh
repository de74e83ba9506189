#!/usr/bin/env bash
# Trigger: `verify` has reported that a follower may have the last copy of a row. Then `abort --skip-verification` runs.
# Expected: the old layout keeps the row, or the abort is refused. Actual: the abort deletes it without a confirmation.
# WITHOUT_TRIGGER=1 omits --skip-verification.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lastcopy.bash"
start_move_with_last_copy
flags=()
if has_trigger; then flags=(--skip-verification); fi
try_pgrekey reshard abort "${flags[@]}" || (($? != 124)) || fail_setup "reshard abort: $result"
assert_last_copy_exists "after the abort"
