#!/usr/bin/env bash
# Trigger: all three controllers start with empty directories (a wrong data_directory, or a volume that is not mounted), while every
# shard is intact. The operator runs `cluster init`, which times out with "run the command again", and runs it again.
# Promise: no other command than cleanup deletes a shard; agents keep the shards' data.
# Expected: when the controllers' directories are back, the 100 rows are too. Actual: the second init succeeds with layout 2,
# and within a second every agent deletes every replica of layout 1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices SELECT generate_series(1, 99)"
run_sql "INSERT INTO invoices VALUES (100)"
restart_all_nodes() { # COMMAND...; runs while everything is stopped, as in a reboot of all machines
    stop_nodes "${!node_pids[@]}"; kill_postmasters; sleep 1
    "$@"
    start_all_nodes
}
unmount_controller_volumes() { mkdir "$work_directory/volumes"; mv "$nodes_directory"/controller? "$work_directory/volumes"; }
mount_controller_volumes() { rm -rf "$nodes_directory"/controller?; mv "$work_directory"/volumes/controller? "$nodes_directory"; }

restart_all_nodes unmount_controller_volumes
attempt_count=2; [[ ! ${WITHOUT_TRIGGER:-} ]] || attempt_count=1
for ((attempt = 1; attempt <= attempt_count; attempt++)); do
    try_pgrekey cluster init --shards 1 --key customer_id --schema "$work_directory/schema.sql" --timeout 15s || true
    echo "init $attempt: $result"
done
sleep 3
restart_all_nodes mount_controller_volumes
timeout_seconds=5 wait_until 25 try_sql "SELECT count(*) FROM invoices" || true
assert_equal "row count" 100 "$result$([[ $result == 100 ]] || echo "; data directories of shard1_000: $(find "$nodes_directory" -path '*/shard1_000/data/PG_VERSION' | wc -l)")"
