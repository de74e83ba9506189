#!/usr/bin/env bash
# Trigger: the controllers lose their disks, and one shard with a lookup index is restored by operations.md#backups. `cluster restore` needs
# that shard, so it comes second. The shard's last WAL segment was not archived. In the control the controllers keep their disks.
# Promise: after a restore, routers do not use the shard's part of a lookup index until the leader has rebuilt it.
# Expected: every row that the intact shard stores is found by its customer_id. Actual: those reads return no row, without an error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
archive=$work_directory/wal backup=$work_directory/restore/data
install -d -m 777 "$archive" "${backup%/*}"
write_configuration "archive_mode: on" "archive_command: test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, PRIMARY KEY (customer_id, tenant_id, number));
    INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1001, 1100) AS n"
is_archived() { run_on_layout target "SELECT archived_count > 0 FROM pg_stat_archiver"; [[ $result == t ]]; }
timeout_seconds=90 run_move; run_on_layout target "SELECT pg_switch_wal()"; wait_until 20 is_archived || fail_setup "the new shards do not archive"
run_pgrekey reshard retire --yes; run_pgrekey reshard cleanup --yes
mapfile -t shard_dsns < <(get_primary_dsns current)
mapfile -t data_directories < <(get_cluster_status '.shards[0].replicas | sort_by(.role != "primary")[].data_directory')
[[ ${data_directories[*]} != *null* ]] || fail_setup "the status lacks a data_directory"
run_server_program pg_basebackup --dbname "${shard_dsns[0]}" --pgdata "$backup" --checkpoint fast
dsn=${shard_dsns[1]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_id=$result
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 1 FROM generate_series(1, 20) AS n"
stop_nodes host0 host1 host2
[[ ${WITHOUT_TRIGGER:-} ]] || { stop_nodes controller0 controller1 controller2; rm -rf "$nodes_directory"/controller[012]; start_nodes controller0 controller1 controller2; }
for directory in "${data_directories[@]}"; do
    pid=$(head -n 1 "$directory/postmaster.pid"); kill -QUIT "$pid"; tail --pid "$pid" -s 0.05 -f /dev/null; rm -rf "$directory"
done
install -m 666 /dev/null "$backup/recovery.signal"
run_server_program pg_ctl start -D "$backup" -l "${backup%/*}/recovery.log" -o "-h '' -k . -c archive_mode=off -c restore_command='cp $archive/%f %p'" >/dev/null
is_recovered() { "$POSTGRES_BIN/pg_controldata" "$backup" | grep 'in production' >/dev/null; }
wait_until 30 is_recovered || fail_setup "the recovery did not end"
run_server_program pg_ctl stop -D "$backup" >/dev/null; mv "$backup" "${data_directories[0]}"
start_nodes host0 host1 host2
timeout_seconds=90 assert_pgrekey cluster restore
wait_until 40 is_sql_true "SELECT count(*) = 120 FROM invoices" || report_fault "120 rows" "$result"
found_count=0
for customer_id in {1..20}; do run_refusable_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id"; found_count=$((found_count + result)); done
assert_equal "count of the intact shard's rows that are found by customer_id" 20 "$found_count"
