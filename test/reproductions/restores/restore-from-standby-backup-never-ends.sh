#!/usr/bin/env bash
# Trigger: the base backup of operations.md#backups uses a standby's DSN from `cluster status --json`. The control uses the primary's.
# Expected: the documented restore loop ends. Actual: the backup has standby.signal, so the recovery and that loop never end.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/server_restore/data
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
role=standby; [[ ! ${WITHOUT_TRIGGER:-} ]] || role=primary
run_server_program pg_basebackup --dbname "$(get_cluster_status "[.shards[0].replicas[] | select(.role == \"$role\")][0].dsn")" --pgdata "$backup" --checkpoint fast
run_sql "INSERT INTO invoices VALUES (1)"; run_on_layout current "SELECT pg_switch_wal()"; sleep 2
mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
run_pgrekey cluster down
for index in 0 1 2; do mv "${data_directories[index]}" "$work_directory/lost_disk$index"; done
rm -f "$backup/standby.signal"
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
wait_until 20 is_recovered || report_fault "the recovery to end" "$("$POSTGRES_BIN/pg_controldata" "$backup" | grep 'cluster state')"
run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "${data_directories[0]}"
run_pgrekey cluster up
assert_sql "row count" 1 "SELECT count(*) FROM invoices"
