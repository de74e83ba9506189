#!/usr/bin/env bash
# Trigger: the only shard has got a sequence by direct DDL, and a move has started, but its new shards have not.
# Expected: inserts continue. Actual: the shard refuses the sequence until the new shards have their tables.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint${WITHOUT_TRIGGER:+, id bigserial})"
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "ALTER TABLE invoices ADD IF NOT EXISTS id bigserial"
for agent_pid in $(get_cluster_status '.agents[].pid'); do suspend_process "$agent_pid"; done
run_pgrekey reshard start --key tenant_id --shards 2
# The ID can have a gap, because a router that has not read the new column yet repeats the statement.
assert_sql "whether the row has an ID" t "INSERT INTO invoices VALUES (1, 1) RETURNING id > 0"
assert_sql "the row count" 1 "SELECT count(*) FROM invoices"
