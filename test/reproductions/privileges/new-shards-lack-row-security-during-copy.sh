#!/usr/bin/env bash
# A role that a policy limits to tenant 1 logs in to a new shard with its own password while the move copies rows.
# Promise: a move carries policies, roles and grants; PostgreSQL's privileges apply.
# Expected: no row of another tenant, as on the old shards, or a refusal. Actual: the new shards have the role, its password and its grants from
# the start, but get ENABLE ROW LEVEL SECURITY and the policies only after the backfill. An abort in the copy leaves them so until cleanup.
# WITHOUT_TRIGGER=1 reads after the copy has finished.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, body text, PRIMARY KEY (customer_id, tenant_id, id));
INSERT INTO invoices SELECT n % 100, n % 10, n, repeat(md5(n::text), 25) FROM generate_series(1, 60000) AS n;
CREATE ROLE tenant_1 LOGIN PASSWORD '$verifier';
GRANT SELECT ON invoices TO tenant_1;
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoices TO tenant_1 USING (tenant_id = 1);
SQL
query="SELECT count(*) FROM invoices WHERE tenant_id <> 1"
count_foreign_rows() { # current|target; sets foreign_row_count, for which a refusal counts as 0
    local shard_dsn; foreign_row_count=0
    for shard_dsn in $(get_primary_dsns "$1"); do
        if dsn=$(format_role_dsn tenant_1 "$shard_dsn") try_sql "$query"; then foreign_row_count=$((foreign_row_count + result)); fi
    done
}
has_foreign_rows() { count_foreign_rows target; ((foreign_row_count > 0)); }
dsn=$(format_role_dsn tenant_1 "$dsn") assert_sql "rows of other tenants through the router" 0 "$query"
count_foreign_rows current
assert_equal "rows of other tenants on the old shards" 0 "$foreign_row_count"
if has_trigger; then
    run_pgrekey reshard throttle --max-rate 1MB --min-rate 1MB
    run_refusable_pgrekey reshard start --key tenant_id --shards 2
else
    start_move
fi
wait_until 15 has_foreign_rows || exit 0
report_fault "0 rows of other tenants on the new shards" "$foreign_row_count in phase $(get_move_status .phase)"
