#!/usr/bin/env bash
# A new shard begins a new copy (`resync`, or a lost slot) while a cut to it waits for a transaction, and its standbys lag in replay.
# A client then inserts 200 rows into a table without a primary key, and the operator runs `reshard rollback`.
# Expected: all rows survive. Actual: the rollback succeeds without those of the range that the cut moved.
# WITHOUT_TRIGGER=1 gives the table a primary key.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE locks (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE TABLE events (customer_id bigint, tenant_id bigint ${WITHOUT_TRIGGER:+, PRIMARY KEY (customer_id, tenant_id)})"
start_move --shards 1
assert_pgrekey reshard cutover --percent 50
old_dsn=$(get_primary_dsns current)
row_values=$(seq -s , -f '(1, %g)' 200)
run_on_new_standbys() { # SQL
    local dsn
    for dsn in $(get_cluster_status '.shards[] | select(.layout == "target") | .replicas[] | select(.role != "primary").dsn'); do run_sql "$1"; done
}
moved_count=$(get_move_status .moved_range_count)
dsn=$old_dsn run_sql "SELECT inet_server_port()"
run_sql "INSERT INTO locks VALUES $row_values" "SELECT tenant_id FROM locks WHERE inet_server_port() = $result"
old_row_values=$(sed -E 's/[0-9]+/(2, &),/g; s/,$//' <<<"$result")
open_client writer "$dsn"
query_client writer "BEGIN; INSERT INTO locks VALUES $old_row_values" # It locks the ranges that have not moved.
open_client slot_monitor "$(get_primary_dsns target)"
open_client monitor "$old_dsn"
"$PGREKEY" reshard cutover &>/dev/null &
wait_for_cut_lock() { # EXISTS|NOT EXISTS
    query_client monitor "DO \$\$ BEGIN
        WHILE NOT ($1 (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)) LOOP PERFORM pg_sleep(0.002); END LOOP;
    END \$\$"
}
wait_for_cut_lock EXISTS # The cutover's verification has ended, so it does not record the standbys as lagging.
run_on_new_standbys "SELECT pg_wal_replay_pause()"
wait_for_cut_lock "NOT EXISTS"
# The next cut begins by polling for the writers of its ranges, and requests their locks only shortly before its timeout.
query_client monitor "DO \$\$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_stat_activity
                      WHERE query LIKE 'SELECT EXISTS (SELECT FROM pg_locks JOIN pg_database%objid::integer IN%' AND query_start > now())
    LOOP PERFORM pg_sleep(0.002), pg_stat_clear_snapshot(); END LOOP;
END \$\$"
"$PGREKEY" reshard resync --source shard2_000 &>"$work_directory/resync.log" &
query_client slot_monitor "DO \$\$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name LIKE 'pgrekey_move%_2' AND confirmed_flush_lsn IS NOT NULL AND NOT active)
    LOOP PERFORM pg_sleep(0.002); END LOOP;
END \$\$"
query_client writer COMMIT
wait_until 2 is_move_status ".moved_range_count > $moved_count" || fail_setup "the cut has not committed: $(get_move_status .blocked_reason)"
run_sql "INSERT INTO events VALUES $row_values"
"$PGREKEY" reshard rollback &>"$work_directory/rollback.log" &
rollback_pid=$!
sleep 0.5
run_on_new_standbys "SELECT pg_wal_replay_resume()"
wait "$rollback_pid" || report_fault "the rollback to finish" "$(tail -n 3 "$work_directory/rollback.log")"
assert_sql "row count after the rollback" 200 "SELECT count(*) FROM events"
