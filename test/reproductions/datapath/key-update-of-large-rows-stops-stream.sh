#!/usr/bin/env bash
# Trigger: no fault. After the copy, one UPDATE gives a customer's documents another tenant_id. The first 1,023 have 3 kB, the others 1.1 MB.
# The destination fetches the unchanged out-of-line values, and sizes each request from the previous reply: 1,024 large rows exceed 1 GiB.
# Expected: the cutover finishes. Actual: the request fails again and again, and the stream never passes the UPDATE.
# WITHOUT_TRIGGER=1 omits the small documents. The agent needs about 5 GB of memory.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
[[ ${WITHOUT_TRIGGER:-} ]] && small_row_count=0 || small_row_count=2000
start_cluster --shards 1 --postgres-setting default_toast_compression=lz4 <<SQL
CREATE TABLE documents (customer_id bigint, id integer, tenant_id bigint NOT NULL, body text, PRIMARY KEY (customer_id, id));
INSERT INTO documents SELECT 1, n, 1, (SELECT string_agg(md5(part::text), '') FROM generate_series(1, 94) part) FROM generate_series(1, $small_row_count) n;
INSERT INTO documents SELECT 2, n, 1, repeat('x', 6000000) FROM generate_series(1, 185) n;
SQL
run_pgrekey reshard throttle --min-rate 1GB
timeout_seconds=150 start_move --shards 1 --assume-unique all
run_sql "UPDATE documents SET tenant_id = 2 WHERE customer_id = 1"
sleep 3
run_sql "UPDATE documents SET tenant_id = 2 WHERE customer_id = 2"
timeout_seconds=90 assert_pgrekey reshard cutover
assert_sql "row count" $((small_row_count + 185)) "SELECT count(*) FROM documents WHERE tenant_id = 2"
