#!/usr/bin/env bash
# Trigger: a backup role with pg_read_all_data and BYPASSRLS logs in to a shard, and reads the secret that authorizes a router's writes.
# Expected: 42501 or no row, because the role cannot write on one server. Actual: the secret. WITHOUT_TRIGGER=1 omits BYPASSRLS.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
attribute=''
if has_trigger; then attribute=BYPASSRLS; fi
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE backup LOGIN $attribute PASSWORD '$verifier' IN ROLE pg_read_all_data"
dsn=$(format_role_dsn backup "$(get_primary_dsns current | head -n 1)")
try_sql "SELECT count(*) FROM pgrekey.router_secret" || [[ $result != *42501* ]] || result=0
assert_equal "count of readable secrets" 0 "$result"
