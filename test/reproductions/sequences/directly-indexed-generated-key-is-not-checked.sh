#!/usr/bin/env bash
# Trigger: a migration that connects directly adds a unique index to an existing column with a random default. Two rows supply one value at once.
# Expected: 23505 or a refusal for the second. Actual: two shards store it, until the router rereads the definitions.
# WITHOUT_TRIGGER=1 adds the index through the router.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, token uuid DEFAULT gen_random_uuid())"
migration="ALTER TABLE invoices ADD UNIQUE (token)"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "$migration"; else run_on_layout current "$migration"; fi
token="'00000000-0000-0000-0000-000000000001'"
run_refusable_sql "INSERT INTO invoices (customer_id, token) VALUES (1, $token)"
assert_sqlstate_or_refusal "the second row" 23505 "INSERT INTO invoices (customer_id, token) VALUES (2, $token)"
