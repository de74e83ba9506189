#!/usr/bin/env bash
# Trigger: after the cutover, the old shard restarts with another version of its primary key's collation, and PostgreSQL's recorded version
# shows that. The update of pg_collation stands for an upgrade of ICU. A client deletes a row. WITHOUT_TRIGGER=1 rebuilds the index.
# Expected: the rollback is refused, or the old layout has 2,999 rows. Actual: only the plan checks the version, so the row is served again.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns, result and work_directory.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE COLLATION codes (provider = icu, locale = 'en');
    CREATE TABLE vouchers (customer_id bigint, tenant_id bigint, code text COLLATE codes, amount integer, PRIMARY KEY (customer_id, tenant_id, code));
    INSERT INTO vouchers SELECT 1, 1, 'V-' || number, 10 FROM generate_series(1, 3000) AS number; ANALYZE vouchers"
run_move --shards 1
dsn=${admin_dsns[0]} run_sql "SELECT attname FROM pg_attribute WHERE attrelid = 'pg_collation'::regclass AND attname ~ 'locale$'"
dsn=${admin_dsns[0]} run_sql "UPDATE pg_collation SET $result = 'en-u-kn', collversion = '1.0' WHERE collname = 'codes'"
run_server_program pg_ctl restart -D "$work_directory/server0/data" -l "$work_directory/server0/log" >/dev/null
[[ ! ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "REINDEX TABLE vouchers" "ALTER COLLATION codes REFRESH VERSION"
assert_sql "deleted code" V-500 "DELETE FROM vouchers WHERE customer_id = 1 AND tenant_id = 1 AND code = 'V-500' RETURNING code"
if ! try_pgrekey reshard rollback; then
    [[ $result =~ verification\ failed|collation ]] && accept_refusal
    fail_setup "reshard rollback: $result"
fi
assert_sql "row count and sum" '2999|29990' "SELECT count(*), sum(amount) FROM vouchers"
