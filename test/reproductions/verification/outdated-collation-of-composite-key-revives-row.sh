#!/usr/bin/env bash
# Trigger: a primary key has a composite column with a text field, whose collation has changed its recorded version. pg_index.indcollation
# is 0 for that column. After the cutover, a client deletes a row, and the move is rolled back. WITHOUT_TRIGGER=1 rebuilds the index.
# Expected: the plan refuses the index, or the old layout has 2,999 rows afterwards. Actual: the deleted row is served again.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE COLLATION codes (provider = icu, locale = 'en'); CREATE TYPE code AS (name text COLLATE codes);
    CREATE TABLE vouchers (customer_id bigint, tenant_id bigint, code code, amount integer, PRIMARY KEY (customer_id, tenant_id, code));
    INSERT INTO vouchers SELECT 1, 1, ROW('V-' || number)::code, 10 FROM generate_series(1, 3000) AS number" "VACUUM ANALYZE vouchers"
dsn=${admin_dsns[0]} run_sql "SELECT attname FROM pg_attribute WHERE attrelid = 'pg_collation'::regclass AND attname ~ 'locale$'"
dsn=${admin_dsns[0]} run_sql "UPDATE pg_collation SET $result = 'en-u-kn', collversion = '1.0' WHERE collname = 'codes'"
[[ ! ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "REINDEX TABLE vouchers" "ALTER COLLATION codes REFRESH VERSION"
attach_servers 0 <<<SELECT
run_move --shards 1
assert_sql "deleted amount" 10 "DELETE FROM vouchers WHERE customer_id = 1 AND tenant_id = 1 AND (code).name = 'V-500' RETURNING amount"
assert_pgrekey reshard rollback
assert_sql "row count and sum" '2999|29990' "SELECT count(*), sum(amount) FROM vouchers"
