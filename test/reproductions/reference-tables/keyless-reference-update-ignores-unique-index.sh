#!/usr/bin/env bash
# Trigger: a reference table has a nullable UNIQUE column instead of a primary key, and one statement updates 1,000 of its 20,000 rows.
# Expected: each shard finds the rows by the unique index, as one server does. Actual: the second shard scans the table for each row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
if has_trigger; then constraint="UNIQUE"; else constraint="PRIMARY KEY"; fi
start_cluster --reference-table tax_rates <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE tax_rates (postal_code int $constraint, rate numeric);
INSERT INTO tax_rates SELECT n, 0.19 FROM generate_series(1, 20000) n;
SQL
assert_bounded_reads current tax_rates 2000 "UPDATE tax_rates SET rate = 0.2 WHERE postal_code > 19000"
