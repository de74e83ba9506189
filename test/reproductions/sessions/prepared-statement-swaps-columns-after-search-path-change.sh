#!/usr/bin/env bash
# One asyncpg connection runs the same cached SELECT * under two values of search_path, whose tables have their columns in different orders.
# Expected: 0A000 "cached plan must not change result type", on which asyncpg prepares again and returns debit 5. Actual: the credit, 900, is returned as the debit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<'SQL'
CREATE SCHEMA tenant_a;
CREATE SCHEMA tenant_b;
GRANT USAGE ON SCHEMA tenant_a, tenant_b TO PUBLIC;
CREATE TABLE tenant_a.balances (customer_id bigint PRIMARY KEY, debit integer, credit integer);
CREATE TABLE tenant_b.balances (customer_id bigint PRIMARY KEY, credit integer, debit integer);
INSERT INTO tenant_a.balances (customer_id, debit, credit) VALUES (1, 1, 2);
INSERT INTO tenant_b.balances (customer_id, debit, credit) VALUES (1, 5, 900);
SQL
run_python_client read_after_search_path_change "$dsn"
assert_equal "debit" 5 "$result"
