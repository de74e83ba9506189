#!/usr/bin/env bash
# Trigger: while the WAL archive refuses writes, the primary moves to another host and back (`switchover --to`, as around a reboot),
# with a checkpoint in between. No replica is lost or absent. wal_keep_size is lowered only to shorten the script.
# Promise: "A new primary archives what its predecessor may have missed", and a restore loses only "commits after the last archived segment".
# Expected: once the archive works again, the documented restore returns all 13 rows.
# Actual: the former primary deletes its unarchived segments as a standby, and is promoted without them. The archive has a permanent gap,
# nothing is reported, and the restore ends at the gap without an error.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting "wal_keep_size=${WAL_KEEP_SIZE:-8MB}" --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
is_archived() { run_on_layout current "SELECT pg_reload_conf() AND NOT EXISTS (SELECT FROM pg_ls_archive_statusdir() WHERE name ~ 'ready')"; [[ $result == t ]]; }
is_ready() { [[ $(get_cluster_status 'all(.shards[0].replicas[]; .is_ready)') == true ]]; }
insert_row() { run_sql "INSERT INTO invoices VALUES ($1)"; run_on_layout current "SELECT pg_switch_wal()"; } # CUSTOMER_ID
run_checkpoints() { # stands for one checkpoint_timeout
    local dsn
    run_on_layout current CHECKPOINT; sleep 1
    for dsn in $(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").dsn'); do run_sql CHECKPOINT; done
}
run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "$backup" --checkpoint fast
wait_until 10 is_archived || fail_setup "the primary does not archive"
sleep 6 # The standbys create their slots for the archive within 5 s.

chmod 555 "$archive"
row_count=${ROW_COUNT:-13}
for ((id = 1; id < row_count; id++)); do insert_row $id; done
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    first_host=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')
    run_pgrekey cluster switchover --host "$first_host"
    wait_until 20 is_ready || fail_setup "the former primary is not ready"
    if [[ ${IS_REBUILT:-} ]]; then
        read -r pid directory < <(get_cluster_status ".shards[0].replicas[] | select(.host == \"$first_host\") | \"\(.pid) \(.data_directory)\"")
        mv "$directory" "$work_directory/lost_disk"; kill -QUIT "$pid"; sleep 2
        wait_until 60 is_ready || fail_setup "the former primary is not rebuilt"
    fi
    sleep 6
    run_checkpoints
    run_pgrekey cluster switchover --shard shard1_000 --to "$first_host"
else
    run_checkpoints
fi
chmod 777 "$archive"
insert_row "$row_count"
wait_until 70 is_archived || fail_setup "the primary does not archive after the outage"
sleep 6 # The history files of earlier timelines are queued within 5 s after that of the present one.
wait_until 20 is_archived || fail_setup "the primary does not archive the history files"

port=$(find_free_port)
install -m 666 /dev/null "$backup/recovery.signal"
ln -s "${backup%/*}" "$work_directory/server_restore" # For clean_up.
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" \
    -o "-h 127.0.0.1 -p $port -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
dsn=$(get_primary_dsns current | sed -E "s#@[^/]*/#@127.0.0.1:$port/#")
wait_until 20 is_sql_true "SELECT NOT pg_is_in_recovery()" || fail_setup "the restore did not end: $result"
assert_sql "row count after the restore" "$row_count" "SELECT count(*) FROM invoices"
