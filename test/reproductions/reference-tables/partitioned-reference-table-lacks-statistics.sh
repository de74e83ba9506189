#!/usr/bin/env bash
# Trigger: a partitioned table that was analyzed on the old shards is a reference table. Autovacuum never analyzes a partitioned table.
# Expected: the new shard has its statistics at the cutover, as for a sharded table. Actual: it has none, and estimates 200 groups for 20,000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
flags=(); if has_trigger; then flags=(--reference-table prices); fi
start_cluster "${flags[@]}" <<'SQL'
CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE prices (customer_id bigint, tenant_id bigint, year int, product_id int, PRIMARY KEY (customer_id, tenant_id, year, product_id))
    PARTITION BY LIST (year);
CREATE TABLE prices_2030 PARTITION OF prices FOR VALUES IN (2030);
CREATE TABLE prices_2031 PARTITION OF prices FOR VALUES IN (2031);
INSERT INTO prices SELECT 1, 1, 2030 + n % 2, n FROM generate_series(1, 20000) n;
SQL
run_on_layout current "ANALYZE prices"
run_move --shards 1
run_on_layout target "EXPLAIN (FORMAT json) SELECT DISTINCT product_id FROM prices"
estimated_count=$(jq '.[0].Plan["Plan Rows"]' <<<"$result")
((estimated_count >= 10000)) || report_fault "an estimate of about 20000 distinct values on the new shard" "$estimated_count"
