#!/usr/bin/env bash
# A table once had a column dropped. A JDBC connection that stays open through a move sets one column with ResultSet.updateInt and updateRow.
# Expected: amount 500, paid 2. Actual: the new shards number the columns differently, the router passes those numbers on under the same table OID,
# and JDBC writes the value to the column amount.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
dropped_column="legacy integer,"
has_trigger || dropped_column=""
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, $dropped_column amount integer, paid integer, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices (customer_id, tenant_id, amount, paid) VALUES (1, 1, 500, 0), (2, 2, 600, 0);
SQL
run_sql "ALTER TABLE invoices DROP COLUMN IF EXISTS legacy"
start_move
run_java_client UpdatableResult.java "$dsn" "$PGREKEY" reshard cutover
assert_sql "amount|paid" "500|2" "SELECT amount, paid FROM invoices WHERE customer_id = 1 AND tenant_id = 1"
