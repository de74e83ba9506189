#!/usr/bin/env bash
# Trigger: the archive refuses writes until the unarchived WAL exceeds max_slot_wal_keep_size, which is lowered only to shorten the script.
# The operator then replaces the primary's host, which is running. WITHOUT_TRIGGER=1 runs a switchover instead.
# Expected: after the outage the archive has every segment, the status reports a gap, or the command waits or refuses. Actual: the command
# deletes the only copies in orphaned_wal with the replica, and the status says `healthy` without a gap. No disk has failed.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
start_cluster --shards 1 --replicas 3 --host-count 4 --postgres-setting archive_mode=on --postgres-setting wal_keep_size=4MB \
    --postgres-setting max_slot_wal_keep_size=8MB --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
insert_row() { run_sql "INSERT INTO invoices VALUES ($1)"; run_on_layout current "SELECT pg_walfile_name(pg_switch_wal() - 1)"; } # CUSTOMER_ID
is_archived() { run_on_layout current "SELECT pg_reload_conf()"; test -f "$archive/$1"; } # NAME; the reload wakes the archiver
insert_row 0; wait_until 20 is_archived "$result" || fail_setup "the primary does not archive"
standby_dsns=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").dsn')
read -r host data_directory < <(get_cluster_status '.shards[0].replicas[] | select(.role == "primary") | "\(.host) \(.data_directory)"')

chmod 555 "$archive"
insert_row 1; segment_name=$result
for id in {2..12}; do insert_row "$id"; done
run_on_layout current CHECKPOINT "SELECT pg_current_wal_flush_lsn()"; checkpoint_lsn=$result # These checkpoints stand for one checkpoint_timeout.
for standby_dsn in $standby_dsns; do
    dsn=$standby_dsn wait_until 20 is_sql_true "SELECT pg_last_wal_replay_lsn() >= '$checkpoint_lsn'" || fail_setup "a standby did not replay the checkpoint"
    dsn=$standby_dsn run_sql CHECKPOINT
done
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    run_pgrekey cluster switchover --host "$host"
elif try_pgrekey cluster replace-host --host "$host"; then
    wait_until 15 test ! -e "$data_directory" || true # The agent deletes the replica.
fi
chmod 777 "$archive"
wait_until 25 is_archived "$segment_name" || [[ $(get_cluster_status '.health.shards[0].has_archive_gap') == true ]] ||
    report_fault "segment $segment_name in the archive, or a gap in the status" \
        "neither; the state is $(get_cluster_status '.health.shards[0].state'), and the hosts have $(find "$PGREKEY_DATA_DIR" -name "*$segment_name" | wc -l) copies"
