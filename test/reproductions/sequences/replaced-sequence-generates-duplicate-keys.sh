#!/usr/bin/env bash
# A migration sets the default of a serial primary key to a sequence that an earlier migration has created. Routers refuse the usual setval.
# VARIANT=restart runs ALTER SEQUENCE ... RESTART instead.
# Promise: sql.md "Generated keys": the key is unique across shards, and a migration advances the sequence past the stored values.
# Expected: unique ids, or 23505 as in PostgreSQL. Actual: the INSERT succeeds, and the primary key has duplicates.
# WITHOUT_TRIGGER=1 omits the migration.
. "$(dirname "$0")/../lib.sh"
migration="ALTER TABLE invoices ALTER id SET DEFAULT nextval('new_ids')"
[[ ${VARIANT:-} != restart ]] || migration="ALTER SEQUENCE invoices_id_seq RESTART"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id bigserial PRIMARY KEY)"
run_sql "CREATE SEQUENCE new_ids" "INSERT INTO invoices VALUES (1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (1, 6)"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_refusable_sql "$migration"
try_sql "INSERT INTO invoices (customer_id) VALUES (2), (2), (2)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "$result"
run_sql "SELECT id FROM invoices"
assert_equal "duplicate ids" none "$(tr ' ' '\n' <<<"$result" | sort | uniq -d | paste -sd ' ' | sed 's/^$/none/')"
echo "as expected"
