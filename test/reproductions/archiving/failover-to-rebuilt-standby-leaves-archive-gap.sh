#!/usr/bin/env bash
# Trigger: while the WAL archive refuses writes, a standby loses its disk and is rebuilt. The primary's host fails before that standby's agent
# has copied the unarchived segments, and the other standby lags. The agent is suspended only to make that moment easy to hit.
# Expected: once the archive works again, the documented restore returns all 9 rows. Actual: the rebuilt standby wins, the archive has
# a permanent gap, and the restore ends there without an error. WITHOUT_TRIGGER=1 lets the rebuilt standby become ready first.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/server_restore/data row_count=9
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting wal_keep_size=8MB --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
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
for ((id = 1; id < row_count - 1; id++)); do insert_row $id; done
switches=(); for _ in {1..60}; do switches+=("SELECT txid_current(), pg_logical_emit_message(true, 'padding', '')" "SELECT pg_switch_wal()"); done
run_on_layout current "${switches[@]}" CHECKPOINT
{ read -r agent_pid postmaster_pid directory standby_dsn; read -r other_agent_pid other_postmaster_pid other_directory other_dsn; } < <(get_cluster_status '
    (.shards[0].replicas[] | select(.role == "standby")) as $standby
    | "\(.agents[] | select(.name == $standby.host).pid) \($standby.pid) \($standby.data_directory) \($standby.dsn)"')
read -r primary_agent_pid primary_pid < <(get_cluster_status '(.shards[0].replicas[] | select(.role == "primary")) as $primary
    | "\(.agents[] | select(.name == $primary.host).pid) \($primary.pid)"')
mv "$directory" "$work_directory/lost_disk"; kill -QUIT "$postmaster_pid"
deadline=$((SECONDS + 60))
until compgen -G "$directory/pgsql_tmp.unarchived_*" >/dev/null; do ((SECONDS < deadline)) || fail_setup "the standby copies no segment"; sleep 0.002; done
if [[ ${WITHOUT_TRIGGER:-}${IS_FIRST_SEGMENT_REFUSED:-} ]]; then
    is_ready() { [[ $(get_cluster_status 'all(.shards[0].replicas[]; .is_ready)') == true ]]; }
    sleep 2; wait_until 30 is_ready || fail_setup "the rebuilt standby is not ready"
fi
suspend_process "$agent_pid"
if [[ ${IS_FIRST_SEGMENT_REFUSED:-} ]]; then
    copy_paths=("$directory"/pgsql_tmp.unarchived_*)
    first_segment=${copy_paths[0]##*_} last_segment=${copy_paths[-1]##*_}
    rm "${copy_paths[@]:1}" # The state of an agent that has copied exactly one segment.
fi
suspend_process "$other_agent_pid"; kill -QUIT "$other_postmaster_pid"; sleep 0.5
timeout_seconds=15 run_sql "INSERT INTO invoices VALUES ($((row_count - 1)))"
kill -STOP "$primary_agent_pid"; kill -KILL "$primary_pid" $(pgrep -P "$primary_pid") 2>/dev/null || true
resume_processes; suspended_pids+=("$primary_agent_pid")
dsn=$standby_dsn wait_until 30 is_sql_true "SELECT NOT pg_is_in_recovery()" || fail_setup "the rebuilt standby did not win: $result"
timeout_seconds=5 wait_until 30 try_sql "SELECT count(*) FROM invoices" || fail_setup "no read after the failover: $result"
if [[ ${IS_FIRST_SEGMENT_REFUSED:-} ]]; then
    install -d -m 777 "$archive.new"; mkdir -m 555 "$archive.new/$first_segment" # The command's mv fails for that name.
    mv "$archive" "$archive.old"; chmod 777 "$archive.old"; mv "$archive.new" "$archive"
    wait_until 40 test -f "$archive/$last_segment" || report_fault "segment $last_segment in the archive" "no such file after 40 s"
    exit 0
fi
chmod 777 "$archive"
run_on_layout current "SELECT pg_current_wal_flush_lsn()"; promoted_lsn=$result
insert_row $row_count
wait_until 70 is_archived || fail_setup "the primary does not archive after the outage"
sleep 6 # The history files of earlier timelines are queued within 5 s after that of the present one.
wait_until 20 is_archived || fail_setup "the primary does not archive the history files"
is_archived_by_standby() { # The other standby archives the segments that the primary lacks, so is_archived does not cover them.
    dsn=$other_dsn is_sql_true "SELECT restart_lsn >= '$promoted_lsn' FROM pg_replication_slots WHERE slot_name ~ 'archive'" &&
        ! compgen -G "${other_directory%/*}/orphaned_wal/*" >/dev/null
}
wait_until 30 is_archived_by_standby || report_fault "the standby to archive its segments" "a timeout after 30 s"

port=$(find_free_port)
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" \
    -o "-h 127.0.0.1 -p $port -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
dsn=$(get_primary_dsns current | sed -E "s#@[^/]*/#@127.0.0.1:$port/#")
wait_until 20 is_sql_true "SELECT NOT pg_is_in_recovery()" || fail_setup "the restore did not end: $result"
assert_sql "row count after the restore" $row_count "SELECT count(*) FROM invoices"
