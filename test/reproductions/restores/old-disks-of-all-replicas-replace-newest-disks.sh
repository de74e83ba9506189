#!/usr/bin/env bash
# Trigger: every replica of a managed shard starts with an earlier file copy by mistake, and then gets its newest disk back.
# Expected: no primary until then, and no lost commit. Actual: a copy is elected, and the later commits are lost.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
has_decided() { has_logged_old_disks || grep -rqs --include='*.log' 'all replicas were restored' "$PGREKEY_DATA_DIR"; }
restore_file_copies 3
wait_until 40 has_decided || report_fault "a remedy in the leader's log" "none"
has_state no_primary || report_fault "no primary" "$(get_cluster_status '.health.shards[0]')"
swap_file_copies
assert_rate 2; wait_for_state healthy
! grep -rqs --include='*.log' 'a restored shard' "$PGREKEY_DATA_DIR" || report_fault "no repair" "a repair"
! try_pgrekey cluster acknowledge --old-disks --shard shard1_000 || report_fault "an error of --old-disks on a healthy shard" "$result"
