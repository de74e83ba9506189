#!/usr/bin/env bash
# Trigger: 40 clients lock one customer's eight rows in key order and update them. After the cutover those rows are on three shards.
# Expected: the clients queue, and together reach about the rate of one. Actual: a few transactions/s, with latencies of several seconds.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<'SQL'
CREATE TABLE credits (customer_id bigint, tenant_id bigint, balance int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO credits SELECT 1, tenant_id, 0 FROM generate_series(1, 8) tenant_id;
INSERT INTO credits SELECT customer_id, tenant_id, 0 FROM generate_series(2, 300) customer_id, generate_series(1, 8) tenant_id;
SQL
cat >"$work_directory/load.sql" <<'SQL'
BEGIN;
SELECT balance FROM credits WHERE customer_id = 1 ORDER BY tenant_id FOR UPDATE;
UPDATE credits SET balance = balance + 1 WHERE customer_id = 1;
COMMIT;
SQL
start_move --shards 3
run_on_layout target "SELECT count(*) > 0 FROM credits WHERE customer_id = 1"
[[ $result == t ]] || fail_setup "a new shard has no row of customer 1"
if has_trigger; then assert_pgrekey reshard cutover; fi
assert_stable_throughput 40
