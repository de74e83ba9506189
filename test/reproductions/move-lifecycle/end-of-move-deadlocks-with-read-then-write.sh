#!/usr/bin/env bash
# Trigger: `reshard retire` runs while READ COMMITTED transactions insert a payment, read their invoice and update it. No two clients share a row.
# Expected: every transaction commits or gets 40001. Actual: transactions fail with 40P01, in a deadlock with pgrekey's own DROP TRIGGER.
. "$(dirname "$0")/../lib.sh"
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, paid bigint NOT NULL DEFAULT 0, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE payments (customer_id bigint, tenant_id bigint, id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
SQL
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(0, 7) n"
read_sql="SELECT paid FROM invoices WHERE customer_id = :client_id AND tenant_id = :client_id;"
[[ ! ${WITHOUT_TRIGGER:-} ]] || read_sql=''
cat >"$work_directory/transaction.sql" <<SQL
BEGIN;
INSERT INTO payments (customer_id, tenant_id) VALUES (:client_id, :client_id);
$read_sql
\sleep 20 ms
UPDATE invoices SET paid = paid + 1 WHERE customer_id = :client_id AND tenant_id = :client_id;
COMMIT;
SQL
run_move
"$POSTGRES_BIN/pgbench" -n -M prepared -c 8 -T 20 --failures-detailed -f "$work_directory/transaction.sql" "$dsn" >"$work_directory/pgbench.log" 2>&1 &
pgbench_pid=$!
wait_until 10 is_sql_true "SELECT min(paid) > 5 FROM invoices" || fail_setup "pgbench commits nothing: $(<"$work_directory/pgbench.log")"
assert_pgrekey reshard retire --yes
wait $pgbench_pid || report_fault "pgbench to finish" "$(<"$work_directory/pgbench.log")"
assert_equal "a count of transactions with 40P01 of" 0 "$(sed -n 's/^number of deadlock failures: \([0-9]*\).*/\1/p' "$work_directory/pgbench.log")"
