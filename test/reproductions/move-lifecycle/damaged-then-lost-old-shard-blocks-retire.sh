#!/usr/bin/env bash
# Trigger: after the last cut, the failing disk of an old shard loses the pages of a table, `reshard verify` reports that, and the shard
# is then lost for good. The new layout owns every range and is intact. The control omits the verification.
# Promise: "If an old shard is lost for good after the last cut, run `retire --skip-verification`".
# Expected: the move can end. Actual: that command is refused for ever, and `resync`, `verify` and `abort` need the lost shard.
# So no migration and no write to a reference table can run again.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
run_move
data_directory=$work_directory/server1/data
dsn=${admin_dsns[1]} run_sql "SELECT pg_relation_filepath('invoices')"
table_path=$data_directory/$result
run_server_program pg_ctl stop -D "$data_directory" >/dev/null
dd if=/dev/zero of="$table_path" bs=8192 count=1 conv=notrunc status=none
run_server_program pg_ctl restart -D "$data_directory" -l "$work_directory/server1/log" &>/dev/null
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    if try_pgrekey reshard verify || [[ $result != *invoices* ]]; then fail_setup "reshard verify reported no difference: $result"; fi
fi
run_server_program pg_ctl stop -m immediate -D "$data_directory" >/dev/null
assert_sql "row count of the new layout" 50 "SELECT count(*) FROM invoices"
timeout_seconds=25 assert_pgrekey reshard retire --yes --skip-verification
