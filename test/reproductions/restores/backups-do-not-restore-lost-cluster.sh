#!/usr/bin/env bash
# Trigger: all machines lose their disks. The operator has what operations.md#backups lists: the credentials file, a base backup of the shard,
# and the WAL archive, and follows "To restore a shard" and "Restoring the map". In the control the hosts keep their inventory.json.
# Promise: "Back up the credentials file, and each shard"; `cluster restore` restores the map from the shards.
# Expected: the row is served. Actual: the restore is refused, because it needs inventory.json, which no document names and no backup has.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
write_configuration "archive_mode: on" "archive_command: test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
data_directory=$(get_replica_field primary data_directory)
run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "$backup" --checkpoint fast
stop_nodes router0 host0 host1 host2 controller0 controller1 controller2
pids=$(list_postmaster_pids); kill_postmasters; for pid in $pids; do tail --pid "$pid" -s 0.05 -f /dev/null; done
rm -rf "$nodes_directory"/controller[012] "$nodes_directory"/host?/shards/*/data
[[ ${WITHOUT_TRIGGER:-} ]] || rm "$nodes_directory"/host?/inventory.json
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
wait_until 30 is_recovered || fail_setup "the recovery did not end"
run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "$data_directory"
start_all_nodes
timeout_seconds=90 assert_pgrekey cluster restore
wait_until 30 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row after the restore" "$result"
