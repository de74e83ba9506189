#!/usr/bin/env bash
# Trigger: each transaction locks its customer's row, reads that customer's invoice and stores its amount plus 1. The move puts the two rows on different shards. There is no fault.
# Expected: the amount equals the number of commits, as it does before the move. Actual: the next holder of the lock reads the old amount, and overwrites acknowledged updates.
. "$(dirname "$0")/../lib.sh"
start_cluster --replicas 3 <<SQL
CREATE TABLE customers (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount bigint NOT NULL DEFAULT 0, PRIMARY KEY (customer_id, tenant_id));
SQL
run_sql "INSERT INTO customers VALUES (1, 1)" "INSERT INTO invoices SELECT 1, n FROM generate_series(1, 50) n"
assert_no_lost_update() { # PHASE TENANT_ID
    local commit_count
    run_sql "UPDATE invoices SET amount = 0"
    cat >"$work_directory/transaction.sql" <<SQL
BEGIN;
SELECT FROM customers WHERE customer_id = 1 AND tenant_id = 1 FOR UPDATE;
SELECT amount FROM invoices WHERE customer_id = 1 AND tenant_id = $2 \gset
UPDATE invoices SET amount = :amount + 1 WHERE customer_id = 1 AND tenant_id = $2;
COMMIT;
SQL
    result=$(timeout 40 "$POSTGRES_BIN/pgbench" -n -M prepared -c 4 -t 100 --max-tries 10 -f "$work_directory/transaction.sql" "$dsn" 2>&1) || fail_setup "pgbench: $result"
    commit_count=$(sed -n 's/^number of transactions actually processed: \([0-9]*\).*/\1/p' <<<"$result")
    assert_sql "$1 the amount" "$commit_count" "SELECT amount FROM invoices WHERE customer_id = 1 AND tenant_id = $2"
}
assert_no_lost_update "before the move" 2
run_move
assert_pgrekey reshard retire --yes
tenant_id=1
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    run_on_layout current "SELECT min(tenant_id) FROM invoices WHERE NOT EXISTS (SELECT FROM customers)"
    tenant_id=${result// /}
fi
assert_no_lost_update "after the move" "$tenant_id"
