#!/usr/bin/env bash
# An upsert by a generated primary key names another customer than the existing row has. Its proposed row, which PostgreSQL
# never inserts, would violate another unique constraint on that customer's shard.
# Promise: sql.md "Generated keys": a key on another shard gives the ON CONFLICT action; guarantees.md 2: constraint errors are reads.
# Expected: row 1 gets the new total. Actual: 23505 for invoices_customer_id_number_key. A foreign key gives a false 23503 likewise.
# WITHOUT_TRIGGER=1 proposes an unused number.
. "$(dirname "$0")/../lib.sh"
number=100
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || number=101
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, number integer, total integer,
    UNIQUE (customer_id, number))"
run_sql "INSERT INTO invoices VALUES (1, 1, 100, 0), (2, 2, 100, 0)"
assert_sql_or_refusal "id and total" "1|5" \
    "INSERT INTO invoices VALUES (1, 2, $number, 5) ON CONFLICT (id) DO UPDATE SET total = excluded.total RETURNING id, total"
echo "as expected"
