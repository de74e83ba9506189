#!/usr/bin/env bash
# Trigger: the primary's host cannot reach the WAL archive until its backlog exceeds max_slot_wal_keep_size, and is then lost. The status
# reports the gap. A base backup that is not in the restore points' directory follows, here a `cluster backup` to a second directory.
# WITHOUT_TRIGGER=1 omits that backup. The limit and wal_keep_size are lowered only to shorten the script.
# Expected: `restore-point` is refused, or its point can be restored. Actual: any base backup of the primary ends the report, so the
# command prints a point whose base backup precedes the gap, and the restore fails.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120 outage_directory=$work_directory/outages
install -d -m 777 "$outage_directory"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting wal_keep_size=4MB \
    --postgres-setting max_slot_wal_keep_size=8MB \
    --postgres-setting "archive_command=if test -f $outage_directory/\$(pwd -P | grep -o 'host[0-9]'); then exit 2; fi; $archive_command" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_pgrekey cluster backup --directory "$repository"
standby_dsns=$(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").dsn')
primary_host=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')
for standby_dsn in $standby_dsns; do
    dsn=$standby_dsn wait_until 20 is_sql_true "SELECT bool_or(slot_name ~ 'archive') FROM pg_replication_slots" || fail_setup "a standby has no slot for the archive"
done

[[ ${WITHOUT_TRIGGER:-} && ${IS_SWITCHOVER:-} ]] || touch "$outage_directory/$primary_host"
for id in {1..12}; do run_sql "INSERT INTO invoices VALUES ($id)"; run_on_layout current "SELECT pg_switch_wal()"; done
run_on_layout current CHECKPOINT "SELECT pg_current_wal_flush_lsn()" # These checkpoints stand for one checkpoint_timeout.
checkpoint_lsn=$result
for standby_dsn in $standby_dsns; do
    dsn=$standby_dsn wait_until 20 is_sql_true "SELECT pg_last_wal_replay_lsn() >= '$checkpoint_lsn'" || fail_setup "a standby did not replay the checkpoint"
    dsn=$standby_dsn run_sql CHECKPOINT
done
if [[ ${IS_SWITCHOVER:-} ]]; then
    run_pgrekey cluster switchover --host "$primary_host"
else
    fail_primary_host
    timeout_seconds=5 wait_until 30 try_sql "DELETE FROM invoices WHERE customer_id = 0" || fail_setup "no write after the failover: $result"
    has_gap() { [[ $("$PGREKEY" cluster status) == *"can have a gap"* ]]; }
    lacks_gap() { ! has_gap; }
    has_gap || fail_setup "the status reports no gap"
    if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
        try_pgrekey cluster backup --directory "$work_directory/other_backups" || true # It can still see the report of the gap.
        wait_until 20 lacks_gap || true
    fi
fi
if ! try_pgrekey cluster restore-point --directory "$repository" --timeout 20s; then
    [[ $result == *"has a gap"* || $result == *"is not archived"* ]] || fail_setup "cluster restore-point: $result"
    exit_with 0 "no point was set: $result"
fi
resume_processes
restore_local_cluster
assert_sql "the row count" 12 "SELECT count(*) FROM invoices"
