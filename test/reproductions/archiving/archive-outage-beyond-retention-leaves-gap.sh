#!/usr/bin/env bash
# Trigger: the WAL archive refuses writes until the unarchived WAL exceeds max_slot_wal_keep_size, and the primary then moves to another host.
# No disk is lost. That limit and wal_keep_size are lowered only to shorten the script. WITHOUT_TRIGGER=1 has a limit of 1GB.
# Expected: once the archive works again, the documented restore returns all 13 rows.
# Actual: the standbys have deleted the unarchived segments, so the archive has a permanent gap, and the restore ends there without an error.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/server_restore/data retention=8MB row_count=13
[[ ! ${WITHOUT_TRIGGER:-} ]] || retention=1GB
install -d -m 777 "$archive" "${backup%/*}"
archive_command="test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting wal_keep_size=4MB \
    --postgres-setting max_slot_wal_keep_size=$retention --postgres-setting "archive_command=$archive_command" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
is_archived() { run_on_layout current "SELECT pg_reload_conf() AND NOT EXISTS (SELECT FROM pg_ls_archive_statusdir() WHERE name ~ 'ready')"; [[ $result == t ]]; }
insert_row() { run_sql "INSERT INTO invoices VALUES ($1)"; run_on_layout current "SELECT pg_switch_wal()"; } # CUSTOMER_ID
run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "$backup" --checkpoint fast
wait_until 10 is_archived || fail_setup "the primary does not archive"
standby_dsns=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").dsn')
for standby_dsn in $standby_dsns; do
    dsn=$standby_dsn wait_until 20 is_sql_true "SELECT bool_or(slot_name ~ 'archive') FROM pg_replication_slots" || fail_setup "a standby has no slot for the archive"
done

chmod 555 "$archive"
for ((id = 1; id < row_count; id++)); do insert_row $id; done
run_on_layout current CHECKPOINT "SELECT pg_current_wal_flush_lsn()" # These checkpoints stand for one checkpoint_timeout.
checkpoint_lsn=$result
for standby_dsn in $standby_dsns; do
    dsn=$standby_dsn wait_until 20 is_sql_true "SELECT pg_last_wal_replay_lsn() >= '$checkpoint_lsn'" || fail_setup "a standby did not replay the checkpoint"
    dsn=$standby_dsn run_sql CHECKPOINT
done
if [[ ${IS_PRIMARY_LOST:-} ]]; then
    fail_primary_host
    timeout_seconds=5 wait_until 30 try_sql "DELETE FROM invoices WHERE customer_id = 0" || fail_setup "no write after the failover: $result"
else
    run_pgrekey cluster switchover --host "$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')"
fi
chmod 777 "$archive"
insert_row $row_count
wait_until 70 is_archived || fail_setup "the primary does not archive after the outage"
sleep 6 # The history files of earlier timelines are queued within 5 s after that of the present one.
wait_until 20 is_archived || fail_setup "the primary does not archive the history files"

port=$(find_free_port)
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" \
    -o "-h 127.0.0.1 -p $port -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
dsn=$(get_primary_dsns current | sed -E "s#@[^/]*/#@127.0.0.1:$port/#")
wait_until 20 is_sql_true "SELECT NOT pg_is_in_recovery()" || fail_setup "the restore did not end: $result"
if [[ ${IS_PRIMARY_LOST:-} ]] && ! is_sql_true "SELECT count(*) = $row_count FROM invoices"; then
    has_gap_notice() { run_pgrekey cluster status; [[ $result == *'archive of shard1_000 can have a gap'* ]]; }
    lacks_gap_notice() { ! has_gap_notice; }
    has_gap_notice || report_fault "all rows, or the gap in the status" "$(tail -n 3 <<<"$result")"
    segment_paths=("$archive"/????????????????????????)
    ! grep -q "${segment_paths[-1]##*/}" "${backup%/*}/recovery.log" || report_fault "a failure of the manual's check of the restore" "a success"
    run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "${backup%/*}/later" --checkpoint fast
    wait_until 20 lacks_gap_notice || report_fault "no gap in the status after a base backup" "$(tail -n 3 <<<"$result")"
    exit_with 0 "the gap was reported"
fi
assert_sql "row count after the restore" $row_count "SELECT count(*) FROM invoices"
