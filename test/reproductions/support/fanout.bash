# Functions that commit between the snapshots of a fan-out. Source it after lib.sh. The cluster needs two routers.

# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
read_count=0
find_row_shard() { # current|target CONDITION_SQL; prints the DSN of the first primary on which the query has a row
    local dsn
    for dsn in $(get_primary_dsns "$1"); do
        if is_sql_true "SELECT EXISTS ($2)"; then echo "$dsn"; return; fi
    done
    return 1
}
try_new_reader_session() { # READ_SQL START_TIME; runs the read, and succeeds if the session then prefers the server with that start time
    query_client reader $'\\connect\n'"SET application_name = reader; SET default_transaction_isolation = '${isolation_level:-read committed}'; $1"
    query_client reader "SELECT pg_postmaster_start_time()"
    [[ $result == "$2" ]]
}
open_fan_out_clients() {
    open_client reader "$dsn"
    open_client writer "$(get_cluster_status '.routers[1].dsn')"
}
# The reader runs READ_SQL, which must contain the name "marker". The writer runs WRITE_SQL after the read has ended on the shard
# $early_dsn, and before it begins on $late_dsn, whose name must be higher.
# Each further argument is run too, after a VACUUM of the early shard.
read_around_writes() { # READ_SQL WRITE_SQL...; $result has the reader's reply
    local marker=marker_$((read_count += 1))_ backend_pid start_time write_sql
    local read_sql=${1//marker/$marker}
    # A session describes its gathered statements on one random shard, which must not be the suspended one.
    dsn=$early_dsn run_sql "SELECT pg_postmaster_start_time()"
    wait_until 20 try_new_reader_session "$read_sql" "$result" || fail_setup "no session prefers the early shard"
    dsn=$late_dsn run_sql "SELECT pid FROM pg_stat_activity WHERE application_name = 'reader' OR query ~ '$marker' AND pid <> pg_backend_pid()"
    [[ $result ]] || fail_setup "the late shard has no backend of the reader"
    local reader_pids=$result
    dsn=$late_dsn wait_until 10 is_sql_true "SELECT bool_and(state ~ 'idle') FROM pg_stat_activity WHERE pid IN (${reader_pids// /,})" ||
        fail_setup "the reader's backends stay active"
    for backend_pid in $reader_pids; do suspend_process "$backend_pid"; done
    dsn=$early_dsn run_sql "SELECT now()"; start_time=$result
    send_query reader "$read_sql"
    dsn=$early_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity WHERE query_start > '$start_time'
        AND (query ~ '$marker|^COMMIT|^SELECT pg_catalog.pg_current_snapshot' OR backend_xid IS NOT NULL AND application_name = 'reader')
        AND wait_event = 'ClientRead'" ||
        fail_setup "the early shard did not run $read_sql"
    query_client writer "$2"
    for write_sql in "${@:3}"; do
        dsn=$early_dsn run_sql "VACUUM (INDEX_CLEANUP ON)"
        query_client writer "$write_sql"
    done
    resume_processes
    read_result reader
}
