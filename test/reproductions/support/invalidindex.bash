# Runs CREATE INDEX CONCURRENTLY on the server at $dsn while another transaction has an older snapshot. The build exceeds its lock_timeout
# in the last phase, which leaves indisready = true and indisvalid = false. With WITHOUT_TRIGGER, the build completes.
# shellcheck disable=SC2154 # The variables are those of lib.sh.
create_interrupted_index() { # CLIENT_NAME CREATE_INDEX_SQL
    if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "SET ROLE web" "$2"; return; fi
    open_client "$1" "$dsn"
    query_client "$1" "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
    try_sql "SET ROLE web" "SET lock_timeout = '300ms'" "$2" || true
    [[ $result == 'ERROR 55P03'* ]] || fail_setup "expected 55P03 from the index build, got $result"
    query_client "$1" COMMIT
    is_sql_true "SELECT bool_and(indisready) FROM pg_index WHERE NOT indisvalid" || fail_setup "no index is ready and invalid"
}

attach_shard_with_interrupted_index() { # CREATE_INDEX_SQL <SCHEMA
    start_server 0
    dsn=${admin_dsns[0]} run_sql "SET ROLE web" "$(cat)"
    dsn=${admin_dsns[0]} create_interrupted_index report "$1"
    attach_servers 0 <<<SELECT
}
