#!/usr/bin/env bash
# Trigger: a reverse stream exempts its rows from the checks of two domains on one old shard, which then stores the digest of its type code.
# Expected: statements on both shards succeed. Actual: that digest differs from the other shard's, and they fail with 40001.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE DOMAIN postal_code AS text;
CREATE DOMAIN country_code AS text;
CREATE FUNCTION is_country_code(code text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN length(code) = 2;
CREATE TABLE orders (customer_id bigint, tenant_id bigint, code postal_code, country country_code, version int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO orders VALUES (1, 1, 'old', 'old', 0);
ALTER DOMAIN postal_code ADD CHECK (length(VALUE) = 5) NOT VALID;
ALTER DOMAIN country_code ADD CHECK (is_country_code(VALUE)) NOT VALID;
SQL
run_move
run_sql "UPDATE orders SET version = 1"
assert_pgrekey reshard rollback
run_on_layout current "SELECT count(*) FROM pg_constraint WHERE contypid <> 0 AND pg_get_constraintdef(oid) LIKE '%is_applier_session%'"
[[ $result == "0 2" ]] || fail_setup "the shards have $result exempted checks, not 0 and 2"
run_on_layout current "SELECT pgrekey.refresh_type_code_digest()"
assert_sql version 1 "SELECT version FROM orders"
