#!/usr/bin/env bash
# Trigger: a move starts and archives WAL. The operator restores the cluster to a restore point from before that move, and starts it again.
# Expected: the new shard archives its WAL, so `cluster backup` and `retire` finish. Actual: it gets the name and the timeline of the
# abandoned shard, whose files are in the archive. Its archiver fails for ever, no restore point can be set, and `retire` is refused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --assume-unique all "${archive_flags[@]}" <<<"$account_schema"
create_accounts
run_pgrekey cluster backup --directory "$repository"
[[ ${WITHOUT_TRIGGER:-} ]] || start_move --shards 1 --assume-unique all
restore_local_cluster
run_move --shards 1 --assume-unique all
assert_pgrekey cluster backup --directory "$repository" --timeout 15s
assert_pgrekey reshard retire --yes
