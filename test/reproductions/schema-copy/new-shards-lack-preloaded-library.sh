#!/usr/bin/env bash
# Trigger: the source preloads auto_explain, which stands for pgaudit. Neither an attached target nor the agents do.
# Expected: the plan names the library, until the target preloads it or the operator omits it. Actual: the plan passes.
. "$(dirname "$0")/../lib.sh"
start_server 0 shared_preload_libraries=auto_explain; start_server 1; start_server 2 session_preload_libraries=auto_explain
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
assert_library_is_named() { # PLAN_FLAGS...
    try_pgrekey reshard plan --key tenant_id "$@" && result="a plan"
    [[ $result == *"preload the library auto_explain"* ]] || report_fault "a refusal that names auto_explain" "$result"
}
assert_library_is_named --shards 1
assert_library_is_named --target "${mover_dsns[1]}" "${attach_flags[@]}"
dsn=${admin_dsns[0]} run_sql "GRANT pg_read_all_settings TO mover"
assert_library_is_named --shards 1
assert_pgrekey reshard plan --key tenant_id --shards 1 --omit-library auto_explain
assert_pgrekey reshard plan --key tenant_id --target "${mover_dsns[2]}" "${attach_flags[@]}"
