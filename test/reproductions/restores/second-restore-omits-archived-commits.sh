#!/usr/bin/env bash
# Trigger: a shard with --replicas 1 is restored by operations.md#backups. It then commits a row and archives that segment.
# Later it is restored again, from the same base backup and the same archive. The control takes a new base backup after the first restore.
# Promise: only "Commits after the last archived segment are lost"; "Earlier timeline history files follow within 5 s".
# Expected: 2 rows. Actual: 1 row and no error, because 00000002.history is never archived, so the recovery ignores timeline 2.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal base_backup=$work_directory/restore/base backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas "${REPLICA_COUNT:-1}" --postgres-setting archive_mode=on --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
archive_wal() {
    run_on_layout current "SELECT pg_walfile_name(pg_switch_wal())"
    wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
}
take_base_backup() { rm -rf "$base_backup"; run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "$base_backup" --checkpoint fast; }
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
restore_shard() {
    mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
    run_pgrekey cluster down
    rm -rf "${data_directories[@]}"
    cp -a "$base_backup" "$backup"; install -m 666 /dev/null "$backup/recovery.signal"
    run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
    wait_until 30 is_recovered || fail_setup "the recovery did not end"
    run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "${data_directories[0]}"
    run_pgrekey cluster up
}
take_base_backup
run_sql "INSERT INTO invoices VALUES (1)"; archive_wal
restore_shard
[[ ! ${WITHOUT_TRIGGER:-} ]] || take_base_backup
run_sql "INSERT INTO invoices VALUES (2)"; archive_wal
[[ ${WITHOUT_TRIGGER:-} ]] || wait_until 11 test -f "$archive/00000002.history" || true
restore_shard
assert_sql "row count" 2 "SELECT count(*) FROM invoices"
