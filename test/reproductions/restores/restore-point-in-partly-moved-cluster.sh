#!/usr/bin/env bash
# Trigger: a backup is taken under transfers while half of the ranges are moved. Then the rest moves, and all disks are lost.
# Expected: the balances add up after the restore, and the move can finish. Actual: no command set one point on all shards.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --assume-unique all "${archive_flags[@]}" <<<"$account_schema"
create_accounts
start_move --shards 2 --assume-unique all
run_pgrekey reshard cutover --percent 50
moved_count=$(get_move_status .moved_range_count)
start_transfers
assert_pgrekey cluster backup --directory "$repository"
stop_transfers
run_pgrekey reshard cutover
restore_local_cluster
assert_consistent_accounts
assert_equal "the moved ranges" "$moved_count" "$(get_move_status .moved_range_count)"
start_transfers
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
stop_transfers
assert_consistent_accounts
