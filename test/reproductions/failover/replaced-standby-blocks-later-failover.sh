#!/usr/bin/env bash
# Trigger: the only standby of an attached shard is replaced: its successor starts, `cluster attach` lists it instead, and the old one stops.
# With RECONNECTS=1, the standby instead reconnects from another client_addr while its previous walsender exists. A failover follows later.
# Expected: the routers follow it, as in 0.3.0. Actual: the shard stays unavailable, because UnlistedStandbyCount stays 1.
# WITHOUT_TRIGGER=1 stops the old standby before `cluster attach`.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
is_unlisted_count() { # COUNT; compares it with the last one that a leader has logged
    [[ $(grep -rhs --include='*.log' 'that the DSN omits has changed' "$PGREKEY_DATA_DIR" | sort | tail -n 1) == *"standby_count=$1" ]]
}
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_server_program pg_ctl restart -D "$(get_data_directory 0)" -l "$work_directory/server0/log" \
    -o "-p $(get_port 0) -h 127.0.0.1 -k $work_directory/server0" >/dev/null
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
run_sql "INSERT INTO invoices VALUES (1)"
if [[ ${RECONNECTS:-} && ! ${WITHOUT_TRIGGER:-} ]]; then
    standby_index=1
    dsn=${admin_dsns[0]} run_sql "SELECT pid FROM pg_stat_replication"
    suspend_process "$result"
    stop_server 1 immediate
    sed -i "s|host=127.0.0.1|host=$work_directory/server0|" "$(get_data_directory 1)/postgresql.auto.conf"
    start_stopped_server 1
    run_sql "INSERT INTO invoices VALUES (2)"
    sleep 2 # The leader probes both walsenders meanwhile. No assertion depends on that.
    resume_processes
else
    standby_index=2
    start_standby 2 0
    wait_until 30 is_unlisted_count 1 || true # The failover decides the verdict.
    [[ -z ${WITHOUT_TRIGGER:-} ]] || stop_server 1 fast
    run_pgrekey cluster attach --role web=WEB_PASSWORD --shard "$(format_shard_dsn 0 2)"
    [[ ${WITHOUT_TRIGGER:-} ]] || stop_server 1 fast
    set_synchronous_standbys "ANY 1 (server0, server2)" 0 2
    run_sql "INSERT INTO invoices VALUES (2)"
    [[ ${WITHOUT_TRIGGER:-} ]] || wait_until 30 is_unlisted_count 0 || true
fi
stop_server 0 immediate
dsn=${admin_dsns[standby_index]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" "$standby_index"
timeout_seconds=5 wait_until 40 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || {
    grep -rhs --include='*.log' unlisted_standby_count "$PGREKEY_DATA_DIR" || true
    report_fault "an answer from the promoted standby" "$result"
}
assert_equal "the rows" "1 2" "$result"
