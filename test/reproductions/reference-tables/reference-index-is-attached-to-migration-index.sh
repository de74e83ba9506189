#!/usr/bin/env bash
# Trigger: during the copy, a migration creates an index on the primary key's columns of a partitioned reference table.
# Expected: the move reaches phase streaming, or the DDL is refused. Actual: each new shard attaches pgrekey's temporary indexes
# to the new one, and the move stays in copying with "cannot attach index ... as a partition of index" (55000).
# WITHOUT_TRIGGER=1 indexes another column.
. "$(dirname "$0")/../lib.sh"
column=id; [[ ! ${WITHOUT_TRIGGER:-} ]] || column=name
start_cluster --reference-table rates <<SQL
CREATE TABLE orders (customer_id bigint, tenant_id bigint, padding text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO orders SELECT n, n % 50, repeat(md5(n::text), 10) FROM generate_series(1, 20000) AS n;
CREATE TABLE rates (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
CREATE TABLE rates_low PARTITION OF rates FOR VALUES FROM (0) TO (100);
SQL
run_pgrekey reshard throttle --min-rate 10kB --max-rate 10kB
run_pgrekey reshard start --key tenant_id --shards 2
wait_until 30 is_move_status '.phase == "copying"' || fail_setup "the move did not reach phase copying"
run_refusable_sql "CREATE INDEX rates_search ON rates ($column)"
is_move_status '.phase == "copying"' || fail_setup "the copy ended before the migration"
run_pgrekey reshard throttle --min-rate unlimited --max-rate unlimited
wait_until 20 is_move_status '.phase == "streaming"' ||
    report_fault "phase streaming within 20 s" "$(get_move_status '"phase \(.phase), blocked_reason \(.blocked_reason | tojson)"')"
