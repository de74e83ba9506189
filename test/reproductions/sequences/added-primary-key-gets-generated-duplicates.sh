#!/usr/bin/env bash
# A table with a serial column is loaded with its own ids, and a migration then adds the primary key, as a restore or a bulk load does.
# Promise: sql.md "Generated keys"; CHANGELOG: supplied values of generated keys are unique across shards.
# Expected: later rows get unused ids, or 23505 as in PostgreSQL. Actual: shards generate ids that other shards have, and store duplicates.
# WITHOUT_TRIGGER=1 adds the primary key before the load.
. "$(dirname "$0")/../lib.sh"
load_sql="INSERT INTO invoices SELECT 1, id FROM generate_series(1, 20) AS id" migration_sql="ALTER TABLE invoices ADD PRIMARY KEY (id)"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, id bigserial)"
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then run_sql "$migration_sql" "$load_sql"; else run_refusable_sql "$load_sql" "$migration_sql"; fi
try_sql "INSERT INTO invoices (customer_id) VALUES (2)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "$result"
run_sql "SELECT id FROM invoices"
assert_equal "duplicate primary keys:" none "$(tr ' ' '\n' <<<"$result" | sort | uniq -d | grep . || echo none)"
echo "as expected"
