#!/usr/bin/env bash
# Trigger: the pg_hba.conf of an attached shard admits the application's role only to its database, from the routers' address.
# The role is also in pg_monitor. A move copies it with its password to a managed shard.
# Expected: that shard admits it only through a router, and still admits its administrator and monitoring.
# Actual: it admits the role to every database from every address.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_server 0
printf '%s\n' 'host shop web 127.0.0.1/32 scram-sha-256' 'host all,replication postgres,mover 127.0.0.1/32 trust' >"$work_directory/server0/data/pg_hba.conf"
dsn=${admin_dsns[0]} run_sql "ALTER ROLE web PASSWORD 'secret'; GRANT pg_monitor TO web; CREATE ROLE exporter LOGIN IN ROLE pg_monitor" "SELECT pg_reload_conf()"
WEB_PASSWORD=secret attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1)"
run_move --shards=1
assert_sql "through the router the row count" 1 "SELECT count(*) FROM invoices"
run_on_layout target "ALTER ROLE exporter PASSWORD 'secret'"
new_shard_dsn=$(get_primary_dsns target)
dsn=$(format_role_dsn exporter "$new_shard_dsn") assert_sql "the role of monitoring" exporter "SELECT current_user"
dsn=$(format_role_dsn web "$new_shard_dsn") try_sql "SELECT current_user" || true
[[ $result == *'requires a valid client certificate'* ]] || report_fault "a denied login to the new shard" "$result"
