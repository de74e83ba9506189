# The scenario of the scripts that replace all data directories of a managed shard by earlier copies.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh.
stop_replicas() { # fast|immediate; the agents stay suspended until resume_processes
    local pid directory
    for pid in "${agent_pids[@]}"; do suspend_process "$pid"; done
    for directory in "${data_directories[@]}"; do run_server_program pg_ctl stop -m "$1" -D "$directory" >/dev/null; done
}
has_state() { [[ $(get_cluster_status '.health.shards[0].state') == "$1" ]]; }                                                   # STATE
wait_for_state() { wait_until 40 has_state "$1" || report_fault "the state $1" "$(get_cluster_status '.health.shards[0]')"; } # STATE
assert_rate() { # EXPECTED
    timeout_seconds=5 wait_until 30 try_sql "SELECT rate FROM invoices, currencies WHERE customer_id = $customer_id" ||
        report_fault "an answer" "$result"
    assert_equal "the rate" "$1" "$result"
}
wait_for_stored_position() { # the leader stores the position of a probe before its next round, or within 1 s
    local dsn
    dsn=$(get_primary_dsns current | head -n 1)
    for _ in 1 2 3; do
        run_sql "SELECT now()"
        wait_until 20 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'pgrekey_probe'
            AND query LIKE 'SELECT pg_is_in_recovery(), count%' AND query_start > '$result'" || fail_setup "the leader does not probe the shard"
    done
}
test_file_copies() { # REPLICA_COUNT
    local index
    start_cluster --replicas "$1" --reference-table currencies <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
        CREATE TABLE currencies (code text PRIMARY KEY, rate integer)"
    run_sql "INSERT INTO invoices VALUES (1), (2)" "INSERT INTO currencies VALUES ('EUR', 1)"
    dsn=$(get_primary_dsns current | head -n 1) run_sql "SELECT customer_id FROM invoices"; customer_id=$result
    mapfile -t agent_pids < <(get_cluster_status '.agents[].pid')
    mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
    wait_for_stored_position
    stop_replicas immediate
    for index in "${!data_directories[@]}"; do cp -a "${data_directories[index]}" "$work_directory/copy$index"; done
    resume_processes
    assert_rate 1; wait_for_state healthy
    ! grep -rqs --include='*.log' 'a restored shard' "$PGREKEY_DATA_DIR" || report_fault "no repair after the crash" "a repair"
    run_sql "UPDATE currencies SET rate = 2"
    wait_for_stored_position
    stop_replicas immediate
    for index in "${!data_directories[@]}"; do rm -rf "${data_directories[index]}"; mv "$work_directory/copy$index" "${data_directories[index]}"; done
    resume_processes
    assert_rate 2; wait_for_state inconsistent # The copies lack their part of the update.
    run_pgrekey cluster acknowledge --shard shard1_000; wait_for_state healthy
    run_sql "UPDATE currencies SET rate = 3"
    assert_rate 3
}
