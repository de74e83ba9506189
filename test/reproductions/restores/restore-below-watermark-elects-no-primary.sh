#!/usr/bin/env bash
# Trigger: a shard has a failover during an outage of the archive, writes further segments, and is restored by operations.md#backups.
# The recovery reuses the number of the lost timeline, and ends at a lower LSN. The control has no failover.
# Expected: the shard starts with the archived rows. Actual: it never gets a primary, because the backup is below the watermark.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
run_server_program pg_basebackup --dbname "$(get_primary_dsns current)" --pgdata "$backup" --checkpoint fast
run_sql "INSERT INTO orders VALUES (1)"
run_on_layout current "SELECT pg_walfile_name(pg_switch_wal() - 1)"
wait_until 30 test -f "$archive/$result" || fail_setup "segment $result was not archived"
chmod 555 "$archive"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    primary_pid=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid')
    kill -KILL "$primary_pid"
    has_new_primary() { [[ $(get_cluster_status "any(.shards[0].replicas[]; .role == \"primary\" and .is_ready and .pid != $primary_pid)") == true ]]; }
    wait_until 30 has_new_primary || fail_setup "no failover"
fi
for customer_id in 2 3 4; do
    wait_until 30 try_sql "INSERT INTO orders VALUES ($customer_id) ON CONFLICT DO NOTHING" || fail_setup "insert row $customer_id: $result"
    run_on_layout current "SELECT pg_switch_wal()"
done
sleep 3 # The controller stores the watermark every second.
mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
run_pgrekey cluster down
rm -r "${data_directories[@]}"; chmod 777 "$archive"
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
wait_until 30 is_recovered || fail_setup "the recovery did not end"
run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "${data_directories[0]}"
assert_pgrekey cluster up
assert_sql "the archived row and a new one" "1 5" "INSERT INTO orders VALUES (5)" "SELECT customer_id FROM orders ORDER BY 1"
