#!/usr/bin/env bash
# Trigger: a role without privileges logs in to a new shard, and calls the functions that read and extend a lookup index.
# Expected: 42501 for both, and routers keep working also after the shard has lost its verifiers. Actual: both calls succeed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE ROLE guest LOGIN PASSWORD '$verifier'; INSERT INTO orders VALUES (1, 1)"
run_move
run_pgrekey reshard retire --yes
run_on_layout current "SELECT repeat(', NULL', pronargs - 2) FROM pg_proc WHERE proname = 'add_lookup_entries'"
proof_argument=$result guest_dsn=$(format_role_dsn guest "$(get_primary_dsns current | head -n 1)")
for call in "find_lookup_ranges(1000000, NULL, '{1}'$proof_argument)" "add_lookup_entries('{1}', '{1}'$proof_argument)"; do
    dsn=$guest_dsn assert_sqlstate_or_refusal "$call" 42501 "SELECT pgrekey.$call"
done
run_on_layout current "DELETE FROM pgrekey.router_verifier"
assert_sql "the tenants by the old key" "1 2" "SELECT tenant_id FROM orders WHERE customer_id = 1" \
    "INSERT INTO orders VALUES (2, 2)" "SELECT tenant_id FROM orders WHERE customer_id = 2"
