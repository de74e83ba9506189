#!/usr/bin/env bash
# Trigger: attached shards have a table with FORCE ROW LEVEL SECURITY. The login has BYPASSRLS at `reshard start`, and loses it
# before the copy has read the table, as when a role manager restores its declared attributes.
# Expected: all 100 invoices after `retire`, or a move that fails or waits.
# Actual: the copy and the verification see only the policy's rows; `cutover` and `retire` pass, and every invoice is lost.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "ALTER ROLE mover BYPASSRLS" "SET ROLE web" \
        "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))" \
        "INSERT INTO invoices SELECT n, 7 FROM generate_series(1, 100) n WHERE n % 2 = $index"
done
attach_servers 0 1 <<'SQL'
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_tenant ON invoices USING (tenant_id = nullif(current_setting('app.tenant', true), '')::bigint);
SQL
count_query=("SET app.tenant = 7" "SELECT count(*) FROM invoices")
assert_sql "invoice count before the move" 100 "${count_query[@]}"
run_refusable_pgrekey reshard start --key tenant_id --shards 2
if has_trigger; then for index in 0 1; do dsn=${admin_dsns[index]} run_sql "ALTER ROLE mover NOBYPASSRLS"; done; fi
for command in "start --wait --key tenant_id --shards 2" cutover "retire --yes"; do
    timeout_seconds=30 try_pgrekey reshard $command || { has_trigger && break; fail_setup "$command: $result"; }
done
phase=$(get_move_status .phase)
assert_sql "invoice count in phase $phase" 100 "${count_query[@]}"
