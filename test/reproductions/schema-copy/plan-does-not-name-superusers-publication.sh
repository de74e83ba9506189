#!/usr/bin/env bash
# Trigger: a superuser owns a publication of the source, and the target is attached.
# Expected: the refusal names the publication, and its remedy works. Actual: only "must be able to SET ROLE postgres".
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
dsn=${admin_dsns[0]} run_sql "CREATE PUBLICATION warehouse FOR TABLE invoices"
plan_arguments=(reshard plan --key tenant_id --target "${mover_dsns[1]}" "${attach_flags[@]}")
try_pgrekey "${plan_arguments[@]}" && result="a plan"
[[ $result == *'publication "warehouse"'*"OWNER TO"* ]] || report_fault "a refusal that names the publication" "$result"
dsn=${admin_dsns[0]} run_sql "ALTER PUBLICATION warehouse OWNER TO web"
assert_pgrekey "${plan_arguments[@]}"
