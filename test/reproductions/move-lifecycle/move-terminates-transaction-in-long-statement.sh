#!/usr/bin/env bash
# Trigger: a transaction writes a row on the first shard, and then runs a statement of 20 s on the second, while `reshard start` runs.
# Expected: the transaction commits, because its client is not silent. Actual: the first shard's agent terminates its idle backend.
. "$(dirname "$0")/../lib.sh"

start_cluster <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));'
run_sql "INSERT INTO invoices VALUES (1, 1, 0), (2, 1, 0)"
open_client job "$dsn"
query_client job "BEGIN; UPDATE invoices SET total = 1 WHERE customer_id = 1"
send_query job "UPDATE invoices SET total = 1 + length(pg_sleep(20)::text) WHERE customer_id = 2; COMMIT"
timeout_seconds=90 run_refusable_pgrekey reshard start --key tenant_id --shards 2
read_result job
[[ ! $result ]] || report_fault "the transaction to commit" "$result"
assert_sql "the sum of totals" 2 "SELECT sum(total) FROM invoices"
