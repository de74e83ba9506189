#!/usr/bin/env bash
# Trigger: an attached source preloads and configures pg_stat_statements, and has its extension. Agents create the new shard.
# Expected: its view works on the new shard. Actual: "pg_stat_statements must be loaded via shared_preload_libraries".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_server 0 shared_preload_libraries=pg_stat_statements pg_stat_statements.max=10000 pg_stat_statements.track=all
dsn=${admin_dsns[0]} run_sql "CREATE EXTENSION pg_stat_statements" "GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO mover"
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
for _ in 1 2; do
    run_move --shards=1
    dsn=$(get_primary_dsns target) assert_sql "recorded statements" t "SELECT count(*) > 0 FROM public.pg_stat_statements"
    assert_pgrekey reshard retire --yes
done
