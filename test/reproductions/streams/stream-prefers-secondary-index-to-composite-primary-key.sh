#!/usr/bin/env bash
# Trigger: the primary key contains both shard keys, another index has only those, and one customer is much larger than the others.
# Expected: the stream finds each updated row by the primary key. Actual: it reads all 20,000 rows of the customer for each.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, amount int, PRIMARY KEY (tenant_id, customer_id, id));
$(if has_trigger; then echo "CREATE INDEX ON invoices (customer_id, tenant_id);"; fi)
INSERT INTO invoices SELECT n, n, n, 0 FROM generate_series(10, 50000) n;
INSERT INTO invoices SELECT 1, 1, n, 0 FROM generate_series(1, 20000) n;
SQL
start_move --shards 1
assert_bounded_reads target invoices 5000 "UPDATE invoices SET amount = 1 WHERE customer_id = 1 AND tenant_id = 1 AND id <= 5000"
