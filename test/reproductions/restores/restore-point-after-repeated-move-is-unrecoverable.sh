#!/usr/bin/env bash
# Trigger: the cluster is restored to a restore point from before a move that had archived WAL, and the move is repeated.
# The new shard then has a switchover, and the operator sets a restore point.
# Expected: the cluster can be restored to each point that a command has printed. Actual: the new shard has the WAL file names of the
# abandoned one. The switchover makes it discard its own segments as duplicates, so the point is printed, and its recovery fails.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --shards 1 --replicas 3 --assume-unique all "${archive_flags[@]}" <<<"$account_schema"
create_accounts
run_pgrekey cluster backup --directory "$repository"; first_point=${result##*$'\n'}
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    start_move --shards 1 --assume-unique all
    run_pgrekey cluster backup --directory "$repository"
fi
restore_local_cluster --point "$first_point"
run_move --shards 1 --assume-unique all
try_pgrekey cluster backup --directory "$repository" --timeout 3s || true # It keeps its base backup after a timeout.
run_pgrekey cluster switchover --shard "$(get_cluster_status '.shards[] | select(.layout == "target").name')"
run_sql "INSERT INTO marks VALUES (1, 1)"
assert_pgrekey cluster restore-point --directory "$repository" --timeout 30s
restore_local_cluster
assert_sql "the marks" 1 "SELECT customer_id FROM marks"
