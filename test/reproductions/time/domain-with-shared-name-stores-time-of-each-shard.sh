#!/usr/bin/env bash
# An added column gets now() from its domain. A domain of another schema has the same name and another default.
# Promise: sql.md "The current time". Expected: one value in all rows. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 gives the other domain another name.
. "$(dirname "$0")/../lib.sh"
name=created; [[ ! ${WITHOUT_TRIGGER:-} ]] || name=other
start_cluster <<SQL
CREATE TABLE customers (customer_id bigint PRIMARY KEY);
CREATE DOMAIN created AS timestamptz DEFAULT now();
CREATE SCHEMA legacy;
CREATE DOMAIN legacy.$name AS timestamptz DEFAULT '2000-01-01 12:00+00';
INSERT INTO customers VALUES (1), (2);
SQL
run_sql "ALTER TABLE customers ADD created_at created, ADD legacy_at legacy.$name"
assert_sql "distinct times" 1 "SELECT count(DISTINCT created_at) FROM customers"
assert_sql "rows with each domain's default" 2 "SELECT count(*) FROM customers WHERE legacy_at = '2000-01-01 12:00+00' AND created_at > legacy_at"
