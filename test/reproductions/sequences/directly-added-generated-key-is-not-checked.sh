#!/usr/bin/env bash
# Trigger: no move is running, and a migration that connects directly adds a unique column with a random default. Two rows then supply one value.
# Expected: 23505 for the second. Actual: two shards store it. WITHOUT_TRIGGER=1 adds the column through the router.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
migration="ALTER TABLE invoices ADD token uuid UNIQUE DEFAULT gen_random_uuid()"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "$migration"; else run_on_layout current "$migration"; fi
token="'00000000-0000-0000-0000-000000000001'"
run_refusable_sql "INSERT INTO invoices (customer_id, token) VALUES (1, $token)"
assert_sqlstate_or_refusal "the second row" 23505 "INSERT INTO invoices (customer_id, token) VALUES (2, $token)"
