#!/usr/bin/env bash
# Trigger: the only index of a table without a primary key is on a nullable column, which is NULL in half of the rows.
# Expected: the stream finds each deleted row by the index. Actual: it also reads the rows with NULL, or the whole table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<'SQL'
CREATE TABLE visits (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, pages int[], duration interval, visit_number int);
CREATE INDEX ON visits (pages, duration);
INSERT INTO visits SELECT 1, 1, CASE WHEN n > 10000 THEN ARRAY[n] END, NULL, n FROM generate_series(1, 20000) n;
SQL
start_move --shards 1
assert_bounded_reads target visits 1001 "DELETE FROM visits WHERE visit_number > 19000 OR visit_number = 1"
assert_pgrekey reshard verify
