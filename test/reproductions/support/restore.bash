# Functions that follow operations.md#backups for one shard of a local cluster.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
# archive_timeout is omitted, so the elapsed time does not decide which commits a restore loses.
archive_flags=(--postgres-setting archive_mode=on --postgres-setting
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f")
get_shard_dsn() { get_cluster_status ".shards[] | select(.name == \"$1\").replicas[] | select(.role == \"primary\").dsn"; } # SHARD
take_base_backup() { run_server_program pg_basebackup --dbname "$(get_shard_dsn "$1")" --pgdata "$backup" --checkpoint fast; } # SHARD
archive_wal() { # SHARD
    dsn=$(get_shard_dsn "$1") run_sql "SELECT pg_create_restore_point('archive_wal')" # pg_switch_wal does not end an empty segment.
    dsn=$(get_shard_dsn "$1") run_sql "SELECT pg_walfile_name(pg_switch_wal())"
    wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
}
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
recover_backup() {
    rm -f "$backup/standby.signal"
    install -m 666 /dev/null "$backup/recovery.signal"
    run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
    wait_until 30 is_recovered || fail_setup "the recovery did not end"
    run_server_program pg_ctl stop -D "$backup" >/dev/null
}
has_exited() { ! grep -qs . "/proc/$1"/task/*/cmdline; } # PID
restore_shard() { # SHARD; loses every disk of the shard, recovers the backup, and restarts the cluster
    local data_directories pid directory
    mapfile -t data_directories < <(get_cluster_status ".shards[] | select(.name == \"$1\").replicas | sort_by(.role != \"primary\")[].data_directory")
    local agent_pids; agent_pids=$(get_cluster_status '.agents[].pid')
    for pid in $agent_pids; do suspend_process "$pid"; done
    for directory in "${data_directories[@]}"; do kill -QUIT "$(head -n 1 "$directory/postmaster.pid")"; done
    for directory in "${data_directories[@]}"; do wait_until 20 test ! -f "$directory/postmaster.pid"; done
    rm -rf "${data_directories[@]}"
    recover_backup; mv "$backup" "${data_directories[0]}"
    for pid in $agent_pids; do kill -KILL "$pid"; done
    suspended_pids=()
    for pid in $agent_pids; do wait_until 20 has_exited "$pid"; done
    run_pgrekey cluster down; run_pgrekey cluster up
}
