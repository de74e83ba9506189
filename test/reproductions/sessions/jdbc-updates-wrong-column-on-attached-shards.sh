#!/usr/bin/env bash
# Trigger: one of two attached shards has a dropped column, so their column numbers differ. JDBC sets the column paid of one row
# of each shard with ResultSet.updateRow, which finds the column's name by the number in RowDescription.
# Expected: paid is 9 in both rows, or `cluster attach` is refused. Actual: on one shard another column gets the value.
# WITHOUT_TRIGGER=1 gives both shards the dropped column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
for index in 0 1; do
    start_server $index
    dropped_column="legacy integer,"
    if has_trigger && ((index == 0)); then dropped_column=""; fi
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" \
        "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, $dropped_column amount integer, paid integer, refunded integer)" \
        "ALTER TABLE invoices DROP COLUMN IF EXISTS legacy" "INSERT INTO invoices VALUES ($index, 500, 0, 0)"
done
attach_servers 0 1 <<<"SELECT"
run_java_client UpdateRows.java "$dsn" 0
assert_sql "amount|paid|refunded" "500|9|0 500|9|0" "SELECT amount, paid, refunded FROM invoices ORDER BY customer_id"
