#!/usr/bin/env bash
# Trigger: one UPDATE changes every row of 3 shards, which takes 3 s on each. Another transaction holds one of those rows for 0.5 s.
# Expected: the UPDATE waits for that row and succeeds, as it does without the other transaction.
# Actual: the router cancels it again and again while it waits for no lock of any client, and returns 40001.
. "$(dirname "$0")/../lib.sh"

start_cluster --shards 3 <<<'CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint NOT NULL);'
run_sql "INSERT INTO invoices VALUES $(seq -f '(%g, 0)' -s , 300)"

open_client writer "$dsn"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    # The first row that the UPDATE reaches on its shard.
    query_client writer "BEGIN; UPDATE invoices SET total = total WHERE customer_id = 1"
    (sleep 0.5; send_query writer COMMIT) &
fi
# The sleep of 30 ms for each of a shard's 100 rows stands for a table of a million rows.
start_seconds=$SECONDS
timeout_seconds=80 try_sql "UPDATE invoices SET total = total + 1 + length(pg_sleep(0.03)::text)" ||
    report_fault "the UPDATE to succeed" "$result, after $((SECONDS - start_seconds)) s"
assert_sql "sum of totals" 300 "SELECT sum(total) FROM invoices"
