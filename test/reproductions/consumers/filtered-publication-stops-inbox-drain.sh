#!/usr/bin/env bash
# Trigger: an append-only table is published with a row filter on a column outside its primary key, and gets inserts during the copy.
# PostgreSQL refuses every DELETE on such a table, also in a replica session. The drain precedes each insert with a DELETE, and the new
# shard has its copy of the publication before the last drain.
# Promise: guarantee 8. Expected: the copy finishes, or the plan refuses the publication. Actual: the drain fails forever with 42P10.
. "$(dirname "$0")/../lib.sh"
row_filter="WHERE (topic = 'billing')"
[[ ${WITHOUT_TRIGGER:-} ]] && row_filter=''
start_server 0
attach_servers 0 <<SQL
CREATE TABLE outbox (customer_id bigint, tenant_id bigint, id bigint, topic text, PRIMARY KEY (customer_id, tenant_id, id));
CREATE PUBLICATION billing_events FOR TABLE outbox $row_filter;
SQL
start_move --shards 1
# A second copy drains its inbox when the new shard is certain to have the publication.
run_pgrekey reshard pause
drop_logical_slot "${admin_dsns[0]}"
wait_until 20 is_move_status '.sources[0].generation == 2' || fail_setup "the second copy did not begin within 20 s"
run_sql "INSERT INTO outbox VALUES (1, 1, 1, 'billing')"
run_pgrekey reshard resume
timeout_seconds=30 assert_pgrekey reshard cutover
