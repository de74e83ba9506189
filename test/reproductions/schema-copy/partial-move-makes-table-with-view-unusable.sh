#!/usr/bin/env bash
# Trigger: a view has `varchar_column IN (...)`, whose text changes in a dump and restore. `--source-shards` replaces one of two shards.
# WITHOUT_TRIGGER=1 makes the column `text`.
# Expected: the table is usable after `retire`. Actual: the new and the remaining shard have different digests of the view for good, so
# statements on the table fail after 10 s with 40001. The move can no longer be aborted.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120 status_type='varchar(20)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || status_type=text
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, status $status_type NOT NULL);
    CREATE VIEW due_invoices AS SELECT * FROM invoices WHERE status IN ('open', 'late')"
run_sql "INSERT INTO invoices VALUES (1, 'open'), (2, 'open')"
run_refusable_pgrekey reshard run --source-shards shard1_000 --shards 1
run_refusable_pgrekey reshard retire --yes
assert_sql "the rows after the retirement" "1 2" "UPDATE invoices SET status = 'open'" "SELECT customer_id FROM due_invoices ORDER BY 1"
