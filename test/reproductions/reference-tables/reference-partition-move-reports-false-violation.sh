#!/usr/bin/env bash
# An UPDATE moves a row of a partitioned reference table to another partition. A sharded table refers to it with ON UPDATE CASCADE.
# The other shards repeat it as DELETE and INSERT, and refuse only if the foreign key has an ON DELETE action.
# Promise: sql.md "Reference tables". Expected: the cascade, or 0A000. Actual: 23503 for a valid statement.
# WITHOUT_TRIGGER=1 keeps the row in its partition.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE low_plans PARTITION OF plans FOR VALUES FROM (0) TO (10);
CREATE TABLE high_plans PARTITION OF plans FOR VALUES FROM (10) TO (20);
CREATE TABLE orders (customer_id bigint PRIMARY KEY, plan_id int REFERENCES plans ON UPDATE CASCADE);
INSERT INTO plans VALUES (1);
INSERT INTO orders VALUES (1, 1), (2, 1);
SQL
new_id=11
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || new_id=2
assert_sql_or_refusal "plan ids" "$new_id $new_id" "UPDATE plans SET id = $new_id" "SELECT plan_id FROM orders"
echo "as expected"
