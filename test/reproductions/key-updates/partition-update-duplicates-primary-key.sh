#!/usr/bin/env bash
# An UPDATE moves a row to another partition, in which another shard has a row with the same generated primary key.
# Promise: sql.md "Generated keys": if a statement changes that value, the router searches every shard, and a key there gives 23505.
# Expected: 23505. Actual: UPDATE 1, and the table has two rows with the primary key (1, 2026).
# WITHOUT_TRIGGER=1 starts with both rows in one partition.
. "$(dirname "$0")/../lib.sh"
year=2025
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || year=2026
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id bigserial, year integer, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
    CREATE TABLE invoices_2025 PARTITION OF invoices FOR VALUES IN (2025);
    CREATE TABLE invoices_2026 PARTITION OF invoices FOR VALUES IN (2026)"
run_sql "INSERT INTO invoices VALUES (1, 1, 2026)" "INSERT INTO invoices VALUES (2, 2, $year)"
try_sql "UPDATE invoices SET id = 1, year = 2026 WHERE customer_id = 2" || true
is_sql_refusal && accept_refusal
assert_sql "row count of the primary key (1, 2026):" 1 "SELECT count(*) FROM invoices WHERE id = 1 AND year = 2026"
echo "as expected"
