#!/usr/bin/env bash
# A migration creates a table with LIKE, without its defaults, and attaches it to a partitioned table whose primary key has a serial column.
# Promise: sql.md "Generated keys"; migrations.md: the router refuses DDL that introduces anything that a plan would refuse.
# Expected: 23505 for a repeated primary key, or a refusal of the DDL. Actual: both rows are stored.
# WITHOUT_TRIGGER=1 adds INCLUDING DEFAULTS.
. "$(dirname "$0")/../lib.sh"
options=''
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || options="INCLUDING DEFAULTS"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id bigserial, year integer, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
    CREATE TABLE invoices_2025 PARTITION OF invoices FOR VALUES IN (2025)"
run_refusable_sql "CREATE TABLE invoices_2026 (LIKE invoices $options)" "ALTER TABLE invoices ATTACH PARTITION invoices_2026 FOR VALUES IN (2026)"
run_sql "INSERT INTO invoices VALUES (1, 5, 2026)"
assert_sqlstate_or_refusal "the repeated primary key (5, 2026)" 23505 "INSERT INTO invoices VALUES (2, 5, 2026)"
echo "as expected"
