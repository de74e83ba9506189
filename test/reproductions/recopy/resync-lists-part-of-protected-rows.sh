#!/usr/bin/env bash
# Trigger: only the follower has 20 rows (by the replicated eviction of release 0.1.0). The refusal of `resync` lists rows, and says to write those that
# should be kept and then pass --discard-follower-rows. Needs $PGREKEY_RELEASED.
# Expected: all 20 rows, or a statement that the list is incomplete. Actual: 16 rows and no such statement. WITHOUT_TRIGGER=1 loses 10 rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/evictedrow.bash"
[[ ${WITHOUT_TRIGGER:-} ]] && lost_count=10 || lost_count=20
lose_row_in_first_release "$lost_count"
upgrade_cluster
try_pgrekey reshard verify && fail_setup "the verification passed"
try_pgrekey reshard resync && fail_setup "the resync was not refused"
grep -qiE 'more|further|incomplete|first [0-9]+' <<<"$result" && exit 0
listed_count=$(grep -c '^  row' <<<"$result") || fail_setup "the refusal lists no row: $result"
((listed_count == lost_count)) || report_fault "$lost_count listed rows" "$listed_count, followed by: $(tail -n 1 <<<"$result")"
