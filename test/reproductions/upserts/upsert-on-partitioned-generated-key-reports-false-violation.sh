#!/usr/bin/env bash
# Trigger: an upsert on the generated key of a partitioned table proposes a row of another shard, which violates a foreign key there.
# Expected: the conflicting row is kept, without an error. Actual: 23503. WITHOUT_TRIGGER=1 does not partition the table.
. "$(dirname "$0")/../lib.sh"
partitioning="PARTITION BY RANGE (id); CREATE TABLE all_invoices PARTITION OF invoices DEFAULT"; [[ ! ${WITHOUT_TRIGGER:-} ]] || partitioning=''
start_cluster <<<"CREATE TABLE customers (customer_id bigint PRIMARY KEY); INSERT INTO customers VALUES (1);
    CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customers) $partitioning"
run_sql "INSERT INTO invoices VALUES (7, 1)"
assert_sql_or_refusal "the rows" "7|1" "INSERT INTO invoices VALUES (7, 2) ON CONFLICT (id) DO NOTHING" "TABLE invoices"
