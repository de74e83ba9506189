#!/usr/bin/env bash
# Trigger: the only shard has got a sequence by direct DDL, and a move has started, but its new shards have not.
# Expected: inserts continue. Actual: the shard refuses the sequence until the new shards have their tables.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint${WITHOUT_TRIGGER:+, id bigserial})"
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "ALTER TABLE invoices ADD IF NOT EXISTS id bigserial"
run_pgrekey reshard start --key tenant_id --shards 2
for agent_pid in $(get_cluster_status '.agents[].pid'); do suspend_process "$agent_pid"; done
assert_sql "the inserted ID" 1 "INSERT INTO invoices VALUES (1, 1) RETURNING id"
