#!/usr/bin/env bash
# Trigger: after the cutover and under inserts, a migration adds a column together with CHECK (column IS NOT NULL) NOT VALID.
# Promise: a CHECK on a column that is added with it is allowed; abort restores the old layout.
# Expected: 0A000, or abort finishes with every row. Actual: a change from before the migration violates the CHECK, and abort never finishes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster <<<"CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
run_move
constraint=", ADD CONSTRAINT has_currency CHECK (currency IS NOT NULL) NOT VALID"; has_trigger || constraint=''
for _ in 1 2; do
    for row_index in {1..3000}; do echo "INSERT INTO orders (customer_id, tenant_id) VALUES ($((row_index % 8)), $((row_index % 5)));"; done |
        "${psql_command[@]}" "$dsn" &>/dev/null &
done
wait_until 20 is_sql_true "SELECT true FROM orders OFFSET 100 LIMIT 1" || fail_setup "the writers inserted no rows: $result"
run_refusable_sql "BEGIN" "ALTER TABLE orders ADD COLUMN currency text $constraint" "ALTER TABLE orders ALTER COLUMN currency SET DEFAULT 'EUR'" "COMMIT"
wait
run_sql "SELECT count(*), count(currency) FROM orders"; expected=$result
timeout_seconds=30 assert_pgrekey reshard abort
assert_sql "row counts" "$expected" "SELECT count(*), count(currency) FROM orders"
