#!/usr/bin/env bash
# Trigger: during an abort, an administrator's transaction locks a row that the reverse stream must update.
# Expected: within 10 s, blocked_reason names the old shard, its error and a remedy, after which the abort finishes.
# Actual: it says only that the new shard's stream lags.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices VALUES (1, 1, 10);
SQL
run_move --shards 1
open_client administrator "$(get_primary_dsns current)"
query_client administrator "BEGIN; SELECT total FROM invoices FOR UPDATE"
run_sql "UPDATE invoices SET total = 20"
"$PGREKEY" reshard abort &>/dev/null &
old_shard=$(get_cluster_status '.shards[] | select(.layout == "current").name')
wait_until 10 is_move_status ".blocked_reason | test(\"shard $old_shard: applier: .*55P03.*end the transaction\")" ||
    report_fault "the applier's error in blocked_reason" "$(get_move_status .blocked_reason)"
query_client administrator ROLLBACK
assert_pgrekey reshard abort
assert_sql total 20 "SELECT total FROM invoices"
