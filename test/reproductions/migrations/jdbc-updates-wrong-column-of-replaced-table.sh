#!/usr/bin/env bash
# Trigger: an application's migration rebuilds a table under the same name, with another order of columns. An open JDBC connection uses ResultSet.updateRow before and after.
# Expected: amount 500, paid 2. Actual: the new table has the former one's OID, so JDBC uses its cached column names, and writes the value to the column amount.
# WITHOUT_TRIGGER=1 keeps the columns' numbers. ON_ONE_SERVER=1 uses plain PostgreSQL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
new_columns="paid integer, amount integer"
has_trigger || new_columns="amount integer, paid integer"
schema="CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, paid integer, PRIMARY KEY (customer_id, tenant_id))"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]/postgres@/postgres:unused@}; run_sql "$schema"; else start_cluster <<<"$schema"; fi
run_sql "INSERT INTO invoices VALUES (1, 1, 500, 0), (2, 2, 600, 0)"
# The router reads a shard's OIDs at most once per second.
run_java_client UpdatableResult.java "$dsn" "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -c "BEGIN;
    CREATE TABLE rebuilt_invoices (customer_id bigint, tenant_id bigint, $new_columns, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO rebuilt_invoices (customer_id, tenant_id, amount, paid) SELECT customer_id, tenant_id, amount, paid FROM invoices;
    DROP TABLE invoices; ALTER TABLE rebuilt_invoices RENAME TO invoices; COMMIT" -c "SELECT * FROM invoices" -c "SELECT pg_sleep(1.5)"
assert_sql "amount|paid" "500|2" "SELECT amount, paid FROM invoices WHERE customer_id = 1 AND tenant_id = 1"
