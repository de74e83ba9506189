# Functions of the scripts that restore all servers of a shard from snapshots that are newer than every probe of the leader.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
take_snapshots() { # of data_directories; the controllers and agent_pids stay suspended until resume_processes, so they see no later commit
    local index pid child_pids server_pids=()
    for pid in $(get_cluster_status '.controllers[].pid'); do suspend_process "$pid"; done
    for pid in "${agent_pids[@]}"; do suspend_process "$pid"; done # An agent replaces a paused primary.
    for index in "${!data_directories[@]}"; do # The primary is the first, so no standby gets ahead of it.
        pid=$(head -n 1 "${data_directories[index]}/postmaster.pid")
        kill -STOP "$pid"
        mapfile -t child_pids < <(pgrep -P "$pid")
        kill -STOP "${child_pids[@]}" 2>/dev/null || true
        server_pids+=("$pid" "${child_pids[@]}")
    done
    for index in "${!data_directories[@]}"; do
        cp -a "${data_directories[index]}" "$work_directory/copy$index"
        rm "$work_directory/copy$index/postmaster.pid"
    done
    kill -CONT "${server_pids[@]}" 2>/dev/null || true
}
select_managed_shard() { # SHARD; sets data_directories and agent_pids
    mapfile -t agent_pids < <(get_cluster_status '.agents[].pid')
    mapfile -t data_directories < <(get_cluster_status ".shards[] | select(.name == \"$1\").replicas | sort_by(.role != \"primary\")[].data_directory")
}
has_logged() { grep -rqs --include='*.log' "$1" "$PGREKEY_DATA_DIR"; } # PATTERN
test_recent_snapshots() { # REPLICA_COUNT; needs filecopies.bash
    start_cluster --replicas "$1" --reference-table currencies <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
        CREATE TABLE currencies (code text PRIMARY KEY, rate integer)"
    run_sql "INSERT INTO invoices VALUES (1), (2)" "INSERT INTO currencies VALUES ('EUR', 1)"
    dsn=$(get_primary_dsns current | head -n 1) run_sql "SELECT customer_id FROM invoices"; customer_id=$result
    wait_for_state healthy
    select_managed_shard shard1_000
    take_snapshots
    run_sql "UPDATE currencies SET rate = 2"
    swap_file_copies
    assert_rate 2; wait_for_state inconsistent # The snapshots lack their part of the update.
}
