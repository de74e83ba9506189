#!/usr/bin/env bash
# Trigger: after a move, which builds a lookup index on the former key by default, one shard is restored by operations.md#backups.
# It had a failover during an outage of the archive, so the recovery reuses that timeline's number. The control has no failover.
# Promise: "Commits after the last archived segment are lost", which are that shard's. (guarantees.md excludes restores to an earlier state.)
# Expected: every row that the intact shard stores is found by its customer_id, also a row that is inserted after the restore.
# Actual: the restored shard lacks their lookup entries, so those reads return no row, without an error and for good.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting \
    "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, PRIMARY KEY (customer_id, tenant_id, number));
        INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1001, 1100) AS n"
is_archived() { run_on_layout "$1" "SELECT NOT EXISTS (SELECT FROM pg_ls_archive_statusdir() WHERE name ~ 'ready')"; [[ $result == t ]]; } # LAYOUT
archive_wal() { run_on_layout "$1" "SELECT pg_switch_wal()"; wait_until 20 is_archived "$1" || fail_setup "layout $1 does not archive"; } # LAYOUT
run_move; archive_wal target
run_pgrekey reshard retire --yes; run_pgrekey reshard cleanup --yes
mapfile -t shard_dsns < <(get_primary_dsns current)
run_server_program pg_basebackup --dbname "${shard_dsns[0]}" --pgdata "$backup" --checkpoint fast
archive_wal current
chmod 555 "$archive"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    primary_pid=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid')
    kill -KILL "$primary_pid" $(pgrep -P "$primary_pid")
    has_new_primary() { [[ $(get_cluster_status "[.shards[0].replicas[] | select(.role == \"primary\" and .pid > 0 and .pid != $primary_pid)] | length") == 1 ]]; }
    wait_until 30 has_new_primary || fail_setup "no failover"
fi
dsn=${shard_dsns[1]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_id=$result
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 1 FROM generate_series(1, 20) AS n"
mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
run_pgrekey cluster down
rm -r "${data_directories[@]}"; chmod 777 "$archive"
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
wait_until 30 is_recovered || fail_setup "the recovery did not end"
run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "${data_directories[0]}"
run_pgrekey cluster up
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 2 FROM generate_series(1, 20) AS n"
dsn=$(get_primary_dsns current | tail -n 1) assert_sql "row count on the intact shard" 40 "SELECT count(*) FROM invoices WHERE customer_id <= 20"
found_count=0
for customer_id in {1..20}; do run_refusable_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id"; found_count=$((found_count + result)); done
assert_equal "count of those rows that are found by customer_id" 40 "$found_count"
