#!/usr/bin/env bash
# Trigger: after a move to attached targets, which builds a lookup index on the former key by default, one target is restored from its
# base backup and WAL archive. Its last segment was not archived. The control archives it.
# Promise: CHANGELOG 0.3.0 fixes "After the restore of one shard from a backup, lookups missed rows of the others".
# Expected: every row that the intact shard stores is found by its customer_id, also a row that is inserted after the restore.
# Actual: those reads return no row, without an error and for good. Only an agent of a managed replica sets Group.IsRestored.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
archive=$work_directory/wal backup=$work_directory/server1/backup
install -d -m 777 "$archive"
start_server 0; start_server 1 archive_mode=on "archive_command='cp %p $archive/%f.tmp && mv $archive/%f.tmp $archive/%f'"; start_server 2
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, PRIMARY KEY (customer_id, tenant_id, number));
    INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1001, 1100) AS n"
run_move --target "${mover_dsns[1]}" --target "${mover_dsns[2]}" "${attach_flags[@]}"
run_pgrekey reshard retire --yes; run_pgrekey cluster detach
run_server_program pg_basebackup -N -c fast -d "${admin_dsns[1]}" -D "$backup"
dsn=${admin_dsns[2]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_id=$result
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 1 FROM generate_series(1, 20) AS n"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    dsn=${admin_dsns[1]} run_sql "SELECT pg_walfile_name(pg_switch_wal())"
    wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
fi
stop_server 1 immediate
rm -rf "$(get_data_directory 1)"; mv "$backup" "$(get_data_directory 1)"
echo "restore_command = 'cp $archive/%f %p'" >>"$(get_data_directory 1)/postgresql.auto.conf"
install -m 666 /dev/null "$(get_data_directory 1)/recovery.signal"
start_stopped_server 1
dsn=${admin_dsns[1]} wait_until 30 is_sql_true "SELECT NOT pg_is_in_recovery()" || fail_setup "the recovery did not end"
run_pgrekey cluster attach "${attach_flags[@]}" --shard "${mover_dsns[1]}" --shard "${mover_dsns[2]}"
wait_until 20 is_sql_true "SELECT count(*) = 120 FROM invoices" || fail_setup "the router does not serve all rows: $result"
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 2 FROM generate_series(1, 20) AS n"
dsn=${admin_dsns[2]} assert_sql "row count on the intact shard" 40 "SELECT count(*) FROM invoices WHERE customer_id <= 20"
found_count=0
for customer_id in {1..20}; do run_refusable_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id"; found_count=$((found_count + result)); done
assert_equal "count of those rows that are found by customer_id" 40 "$found_count"
