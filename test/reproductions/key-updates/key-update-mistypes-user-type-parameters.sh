#!/usr/bin/env bash
# An UPDATE moves a row to another shard, and sets a column of an enum or a domain from a parameter, as any ORM's save does.
# The derived statements leave that parameter's type unspecified, so PostgreSQL finds none, or reads its binary value as text.
# Expected: each value is stored. Actual: 42P18 for the enum, 22021 for a bigint domain, and other bytes are stored for a bytea domain.
. "$(dirname "$0")/../lib.sh"
for python in $(type -ap python3) ''; do [[ $python ]] || fail_setup "no python3 in PATH has asyncpg"; "$python" -c 'import asyncpg' 2>/dev/null && break; done
customer_id=2
[[ ${WITHOUT_TRIGGER:-} ]] && customer_id=1
start_cluster <<'SQL'
CREATE TYPE status AS ENUM ('draft', 'paid');
CREATE DOMAIN cents AS bigint;
CREATE DOMAIN document AS bytea;
CREATE TABLE customers (customer_id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint REFERENCES customers, id bigint, status status, PRIMARY KEY (customer_id, id));
CREATE TABLE drafts (customer_id bigint, id bigint, total cents, attachment document, PRIMARY KEY (customer_id, id));
SQL
run_sql "INSERT INTO customers VALUES (1), (2)" "INSERT INTO invoices VALUES (1, 1, 'draft')" "INSERT INTO drafts VALUES (1, 1, 0, '')"
outcomes=$("$python" "$(dirname "$0")/../support/key_update_with_parameters.py" "$dsn" $customer_id | paste -sd ' ')
assert_equal outcomes "status (stored) total (stored) attachment (stored)" "$outcomes"
