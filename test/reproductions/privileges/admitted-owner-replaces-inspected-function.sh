#!/usr/bin/env bash
# Trigger: the owner of a table logs in to a managed shard after a move has inspected the function of its check, and changes that code.
# Expected: 42501 on old and new shards, while temporary tables and migrations through a router work. Actual: the shard runs the DDL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<SQL
CREATE ROLE sales LOGIN PASSWORD '$verifier';
GRANT CREATE ON SCHEMA public TO sales;
CREATE FUNCTION is_valid(value bigint) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT value > 0';
CREATE TABLE orders (customer_id bigint, tenant_id bigint CHECK (is_valid(tenant_id)), PRIMARY KEY (customer_id, tenant_id));
ALTER FUNCTION is_valid OWNER TO sales; ALTER TABLE orders OWNER TO sales;
SQL
start_move --shards 1
router_dsn=$(format_role_dsn sales "$dsn")
for shard_dsn in $(get_primary_dsns current) $(get_primary_dsns target); do
    dsn=$(format_role_dsn sales "$shard_dsn")
    for ddl in "CREATE OR REPLACE FUNCTION is_valid(value bigint) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT true'" \
        "DO 'BEGIN ALTER FUNCTION is_valid SET search_path = pg_temp; END'" "CREATE INDEX CONCURRENTLY ON orders (is_valid(customer_id))" \
        "CREATE TABLE later_orders () INHERITS (orders)" "DROP FUNCTION is_valid CASCADE" \
        "ALTER TABLE orders DROP CONSTRAINT orders_tenant_id_check" "ALTER TABLE orders DISABLE TRIGGER USER" \
        "ALTER TABLE orders RENAME TO later_orders" "CREATE INDEX ON orders (tenant_id)" "CREATE VIEW later_orders AS TABLE orders"; do
        for earlier_sql in "SELECT" "CREATE TEMP TABLE report ()"; do
            try_sql "$earlier_sql" "$ddl" && result=success
            [[ $result == 'ERROR 42501: role sales cannot run'* ]] || report_fault "SQLSTATE 42501 for ${ddl:0:50}" "$result"
        done
    done
    assert_sql "value in a temporary table" 1 "CREATE TEMP TABLE report (id serial PRIMARY KEY)" "INSERT INTO report DEFAULT VALUES RETURNING id" "DROP TABLE report"
    assert_sql "value in a temporary view" 2 "DROP VIEW IF EXISTS summary" "CREATE TEMP TABLE report AS SELECT 1 AS id" \
        "CREATE INDEX report_index ON report (id)" "ALTER TABLE report ADD PRIMARY KEY (id), ADD amount int DEFAULT 2 CHECK (amount > 0), ADD note text" \
        "CREATE FUNCTION pg_temp.get_sum() RETURNS bigint LANGUAGE sql AS 'SELECT sum(amount) FROM report'" \
        "CREATE TEMP VIEW summary AS SELECT pg_temp.get_sum()" "TABLE summary" \
        "DROP VIEW summary" "DROP FUNCTION pg_temp.get_sum" "DROP INDEX report_index" "ALTER TABLE report DROP note"
    assert_sql "count of indexes" 1 "SELECT count(*) FROM pg_index WHERE indrelid = 'orders'::regclass AND indexrelid::regclass::text !~ 'pgrekey'"
done
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
dsn=$router_dsn assert_sql "result of a migrated function" t "CREATE OR REPLACE FUNCTION is_valid(value bigint) RETURNS boolean
    LANGUAGE sql IMMUTABLE AS 'SELECT true'" "SELECT is_valid(0)"
