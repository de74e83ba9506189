#!/usr/bin/env bash
# COPY FROM stores 1,000 rows in a reference table that has a column of type "interval day to second".
# So it is for any COPY that runs as INSERT, also on a sharded table.
# The router wraps each such value in a subquery with a FROM item, and counts those against its limit of 256 table references.
# Promise: sql.md "COPY". Expected: 1000 rows. Actual: 54001 "the statement has more than 256 table references".
# WITHOUT_TRIGGER=1 declares the column as a plain interval.
. "$(dirname "$0")/../lib.sh"
column_type="interval day to second"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || column_type=interval
start_cluster --reference-table plans <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY);
    CREATE TABLE plans (id bigint PRIMARY KEY, duration $column_type)"
printf '%s\t01:02:03\n' {1..1000} >"$work_directory/rows"
assert_sql "row count" 1000 "\\copy plans FROM '$work_directory/rows'" "SELECT count(*) FROM plans"
echo "as expected"
