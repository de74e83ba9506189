#!/usr/bin/env bash
# Trigger: attached shards differ in a dropped column, and a router starts while the first shard is down.
# JDBC sets the column paid of one row of each other shard with ResultSet.updateRow.
# Expected: no other column changes, and the update works when the first shard is back. Actual: on one shard another column gets the value.
# WITHOUT_TRIGGER=1 keeps the first shard running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
for index in 0 1 2; do
    start_server $index
    dropped_column=""
    if ((index == 2)); then dropped_column="legacy integer,"; fi
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" \
        "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, $dropped_column amount integer, paid integer, refunded integer)" \
        "ALTER TABLE invoices DROP COLUMN IF EXISTS legacy" "INSERT INTO invoices VALUES ($index, 500, 0, 0)"
done
attach_servers 0 1 2 <<<"SELECT"
if has_trigger; then run_server_program pg_ctl stop -m fast -D "$work_directory/server0/data" >/dev/null; fi
router_pid=$(get_cluster_status '.routers[0].pid')
kill -KILL "$router_pid"
wait_until 30 is_sql_true "SELECT amount = 500 FROM invoices WHERE customer_id = 1" || fail_setup "the router does not return: $result"
update_rows() { (run_java_client UpdateRows.java "$dsn" 1) &>/dev/null; }
update_rows || true
assert_sql "amount|refunded" "500|0 500|0" "SELECT amount, refunded FROM invoices WHERE customer_id IN (1, 2)"
if has_trigger; then run_server_program pg_ctl restart -D "$work_directory/server0/data" -l "$work_directory/server0/log" >/dev/null; fi
wait_until 30 update_rows || report_fault "a successful updateRow" "an error"
assert_sql "amount|paid|refunded" "500|9|0 500|9|0" "SELECT amount, paid, refunded FROM invoices WHERE customer_id IN (1, 2)"
