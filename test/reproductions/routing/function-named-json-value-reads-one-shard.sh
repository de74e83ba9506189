#!/usr/bin/env bash
# Trigger: on PostgreSQL 15 or 16 (POSTGRES_BIN_15), the application has its own function json_value, which reads a sharded table.
# The control gives it another name. Promise: "The router refuses functions that use sharded tables".
# Expected: 0A000, or the count 2. Actual: the count of one shard.
POSTGRES_BIN=${POSTGRES_BIN_15:-/usr/lib/postgresql/15/bin}
. "$(dirname "$0")/../lib.sh"
name=json_value; [[ ! ${WITHOUT_TRIGGER:-} ]] || name=count_invoices
start_cluster <<EOF
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, document jsonb);
INSERT INTO invoices VALUES (1, '{"a": 1}'), (2, '{"a": 1}');
CREATE FUNCTION $name(jsonb, text) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM invoices WHERE document @> \$1';
EOF
assert_sql_or_refusal "the count" 2 "SELECT $name('{\"a\": 1}', 'a')"
