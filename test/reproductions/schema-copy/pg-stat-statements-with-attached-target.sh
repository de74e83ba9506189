#!/usr/bin/env bash
# Trigger: the source has the extension pg_stat_statements. A superuser has created it on the attached target too, as the plan's remedy says.
# Expected: the move finishes. Actual: the plan fails with "must be owner of extension", because it copies the extension's comment.
# WITHOUT_TRIGGER=1 removes that comment on both servers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
for index in 0 1; do
    start_server $index shared_preload_libraries=pg_stat_statements
    dsn=${admin_dsns[index]} run_sql "CREATE EXTENSION pg_stat_statements"
    has_trigger || dsn=${admin_dsns[index]} run_sql "COMMENT ON EXTENSION pg_stat_statements IS NULL"
done
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices VALUES (1, 1, 10), (2, 2, 20);
SQL
assert_pgrekey reshard start --wait --key tenant_id --target "${mover_dsns[1]}" "${attach_flags[@]}"
assert_pgrekey reshard cutover
assert_sql "sum of the totals" 30 "SELECT sum(total) FROM invoices"
