#!/usr/bin/env bash
# Trigger: two logins are created on an attached shard after its retirement, the second when the leader has denied the first.
# Expected: the shard denies both. Actual: the leader visits a retired shard only once, so the second login reads outdated rows.
. "$(dirname "$0")/../lib.sh"
is_login_denied() { ! dsn=${admin_dsns[0]/postgres@/$1@} try_sql "SELECT total FROM invoices" && [[ $result == *"permission denied"* ]]; } # ROLE
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total integer, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_pgrekey reshard retire --yes
for name in reports auditor; do
    dsn=${admin_dsns[0]} run_sql "CREATE ROLE $name LOGIN IN ROLE pg_read_all_data; GRANT CONNECT ON DATABASE shop TO $name"
    wait_until 30 is_login_denied $name || report_fault "a denied login of role $name" "${result:-success}"
done
