#!/usr/bin/env bash
# Trigger: a verification has found a row that only its follower has, and `resync` is refused to protect it. Before the operator has
# written the row back, the owner loses its slot. The row comes from a replicated eviction of release 0.1.0. Needs $PGREKEY_RELEASED.
# Expected: the last copy stays until the operator passes --discard-follower-rows.
# Actual: the automatic recopy deletes it, and `retire` passes. WITHOUT_TRIGGER=1 keeps the slot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/evictedrow.bash"
lose_row_in_first_release 1
upgrade_cluster
try_pgrekey reshard verify && fail_setup "the verification passed"
try_pgrekey reshard resync && fail_setup "the resync was not refused"
[[ ${WITHOUT_TRIGGER:-} ]] || drop_logical_slot "$(get_primary_dsns target)"
timeout_seconds=25 try_pgrekey reshard verify && verification=passed || verification=failed
assert_copy_exists "after the next verification, which $verification"
