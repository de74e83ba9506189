#!/usr/bin/env bash
# Trigger: release 0.1.0 has lost a row on its new owner, and its `verify` has failed and recommended `resync`. The operator upgrades,
# and runs `resync` as that message and CHANGELOG.md say, without --discard-follower-rows. Needs $PGREKEY_RELEASED.
# Expected: a refusal, because the old shard has the last copy of the row. Actual: the resync deletes it.
# WITHOUT_TRIGGER=1 runs `verify` once more between the upgrade and the resync.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/evictedrow.bash"
lose_row_in_first_release 1
try_pgrekey reshard verify && fail_setup "the verification of release 0.1.0 passed"
upgrade_cluster
[[ ! ${WITHOUT_TRIGGER:-} ]] || try_pgrekey reshard verify || true
try_pgrekey reshard resync || is_refusal || fail_setup "resync: $result"
assert_copy_exists "after a resync without --discard-follower-rows"
