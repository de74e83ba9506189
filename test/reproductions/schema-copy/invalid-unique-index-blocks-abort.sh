#!/usr/bin/env bash
# Trigger: a CREATE UNIQUE INDEX CONCURRENTLY on the old shard exceeded its lock_timeout before the attach. The new shard lacks the invalid
# index and accepts a duplicate after the cutover. The old shard parks that row, and the map has no index that explains the conflict.
# Expected: the attach, the plan or the write is refused, or `reshard abort` ends, if necessary with the duplicate saved.
# Actual: `abort` does not finish: "has parked rows without a conflict, which the applier has not moved back yet".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/invalidindex.bash"
attach_shard_with_interrupted_index "CREATE UNIQUE INDEX CONCURRENTLY invoices_number ON invoices (customer_id, tenant_id, number)" <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number text, PRIMARY KEY (customer_id, tenant_id, id));
INSERT INTO invoices VALUES (1, 1, 1, 'A-1');
SQL
run_move --shards 1
try_sql "INSERT INTO invoices VALUES (1, 1, 2, 'A-1')" || true
timeout_seconds=30 try_pgrekey reshard abort || is_move_status '.phase == "aborted"' || report_fault "reshard abort to end" "$result"
