#!/usr/bin/env bash
# A migration attaches an empty table with FORCE ROW LEVEL SECURITY to a partitioned table that has a serial primary key.
# Promise: migrations.md: a migration can change tables, and this DDL is not among the refusals.
# Expected: the migration commits, as before the fix of generated keys. Actual: 42501, "query would be affected by row-level security policy".
# WITHOUT_TRIGGER=1 omits FORCE.
. "$(dirname "$0")/../lib.sh"
force=", FORCE ROW LEVEL SECURITY"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || force=""
start_cluster <<<"CREATE TABLE events (customer_id bigint NOT NULL, id bigserial, year integer, PRIMARY KEY (id, year)) PARTITION BY LIST (year)"
run_sql "CREATE TABLE events_2027 (LIKE events INCLUDING ALL)" "ALTER TABLE events_2027 ENABLE ROW LEVEL SECURITY$force"
assert_sql "migration" t "ALTER TABLE events ATTACH PARTITION events_2027 FOR VALUES IN (2027)" "SELECT true"
echo "as expected"
