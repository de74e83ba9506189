#!/usr/bin/env bash
# Trigger: `cluster restore --from` of a local cluster gets SIGINT after it has recovered every shard, while it starts the nodes.
# Promise: an interrupted command continues when repeated (operations.md#restoring-the-cluster).
# Expected: the repeated command finishes. Actual: it refuses, and tells the operator to move away the recovered shards.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)"
run_pgrekey cluster backup --directory "$repository"
run_pgrekey cluster down
rm -r "$PGREKEY_DATA_DIR/nodes"
if has_trigger; then
    timeout 120 "$PGREKEY" cluster restore "${restore_flags[@]}" &>"$work_directory/restore.log" &
    restore_pid=$!
    has_started_nodes() { [[ $(ls -A "$PGREKEY_DATA_DIR/nodes/controller0" 2>/dev/null) ]]; }
    wait_until 100 has_started_nodes || fail_setup "no controller has started: $(cat "$work_directory/restore.log")"
    kill -INT "$restore_pid"
    ! wait "$restore_pid" || fail_setup "the restore has finished before the signal"
fi
assert_pgrekey cluster restore "${restore_flags[@]}"
assert_sql "the row count" 1 "SELECT count(*) FROM invoices"
