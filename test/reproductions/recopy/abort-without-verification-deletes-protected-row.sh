#!/usr/bin/env bash
# Trigger: a verification has found a row that only the old shard has, and `resync` is refused to protect it. The operator
# returns to the old shard with `abort --skip-verification`. The row comes from a replicated eviction of release 0.1.0. Needs $PGREKEY_RELEASED.
# Expected: a refusal, or the row stays. Actual: the abort copies the range again, which deletes the last copy.
# WITHOUT_TRIGGER=1 omits --skip-verification.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/evictedrow.bash"
lose_row_in_first_release 1
upgrade_cluster
try_pgrekey reshard verify && fail_setup "the verification passed"
try_pgrekey reshard resync && fail_setup "the resync was not refused"
flags=(--skip-verification)
[[ ! ${WITHOUT_TRIGGER:-} ]] || flags=()
try_pgrekey reshard abort "${flags[@]}" || true
run_on_layout current "SELECT count(*) FROM tickets WHERE title = 'second'"
assert_equal "count of the acknowledged row on the old shard" 1 "$result"
