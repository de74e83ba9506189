#!/usr/bin/env bash
# Trigger: the only index of a table without a primary key is on an inet column, instead of a text column.
# Promise: "Each replicated update or delete scans it unless it has an index" (docs/planning.md).
# Expected: the stream finds each deleted row by the index. Actual: it scans the table for each.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
if has_trigger; then address_type=inet; else address_type=text; fi
start_cluster <<SQL
CREATE TABLE visits (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, address $address_type NOT NULL, visit_number int);
CREATE INDEX ON visits (address);
INSERT INTO visits SELECT n % 10, n % 7, inet '10.0.0.0' + n, n FROM generate_series(1, 20000) n;
SQL
start_move --shards 1
assert_bounded_reads target visits 1000 "DELETE FROM visits WHERE visit_number % 20 = 0"
