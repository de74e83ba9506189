#!/usr/bin/env bash
# Trigger: an upsert on the generated key names a partition that is partitioned itself. Its row belongs to another shard, and violates a foreign key there.
# Expected: the conflicting row is kept, without an error. Actual: 23503.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE customers (customer_id bigint PRIMARY KEY); INSERT INTO customers VALUES (1);
    CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customers) PARTITION BY RANGE (id);
    CREATE TABLE early_invoices PARTITION OF invoices FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
    CREATE TABLE first_invoices PARTITION OF early_invoices DEFAULT; CREATE TABLE late_invoices PARTITION OF invoices DEFAULT"
run_sql "INSERT INTO invoices VALUES (7, 1)"
assert_sql "the rows" "7|1" "INSERT INTO early_invoices VALUES (7, 2) ON CONFLICT (id) DO NOTHING" "TABLE invoices"
