#!/usr/bin/env bash
# An attached source fails over to an asynchronous standby that lacks the commits of the cutover, and later to one that lacks those of the rollback.
# Expected: the source first follows the new layout again, and later serves its rows. WITHOUT_TRIGGER=1 loses no commit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=48MB
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1, 100)"
start_standby 1 0; start_standby 2 1
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" "${attach_flags[@]}" \
    --shard "$(format_shard_dsn 0 1 2)"
dsn=$(get_cluster_status '.routers[0].dsn')
start_move --shards 1
stop_standby() { # PRIMARY_INDEX STANDBY_INDEX
    dsn=${admin_dsns[$1]} wait_until 20 is_sql_true "SELECT replay_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication
        WHERE application_name = 'server$2'" || fail_setup "server $2 lags"
    stop_server "$2" fast
}
run_and_fail_over() { # PRIMARY_INDEX STANDBY_INDEX COMMAND
    [[ ${WITHOUT_TRIGGER:-} ]] || stop_standby "$1" "$2"
    assert_pgrekey reshard "$3"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || stop_standby "$1" "$2"
    stop_server "$1" immediate
    start_stopped_server "$2"
    sleep 1.1
    dsn=${admin_dsns[$2]} run_sql "SELECT pg_promote()"
}
run_and_fail_over 0 1 cutover
dsn=${admin_dsns[1]} wait_until 25 is_sql_true "SELECT bool_and(mode = 'closed') FROM pgrekey.range_state" || report_fault "closed ranges on the source" "$result"
run_sql "UPDATE invoices SET total = 200 WHERE tenant_id = 1"
assert_pgrekey reshard verify
run_and_fail_over 1 2 rollback
timeout_seconds=5 wait_until 25 is_sql_true "SELECT total = 200 FROM invoices WHERE tenant_id = 1" || report_fault "total 200" "$result"
assert_pgrekey reshard cutover
assert_sql total 200 "SELECT total FROM invoices"
