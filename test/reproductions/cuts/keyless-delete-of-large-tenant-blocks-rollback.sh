#!/usr/bin/env bash
# Trigger: a table without a primary key has an index on the tenant, and one tenant has 200,000 rows. After the cutover,
# one DELETE removes 20,000 of them in under a second. All writes then stop, and the operator runs `reshard rollback`.
# Expected: the stream catches up within seconds, and the rollback finishes. docs/planning.md warns only of tables without an index.
# Actual: each of the 20,000 changes scans the tenant's rows, so no range moves back for many minutes.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"

primary_key=''
[[ ! ${WITHOUT_TRIGGER:-} ]] || primary_key=', PRIMARY KEY (customer_id, tenant_id, line_number)'
start_cluster <<<"CREATE TABLE events (customer_id bigint, tenant_id bigint, line_number bigint$primary_key); CREATE INDEX ON events (tenant_id);"
seq 200000 | sed 's/.*/1\t1\t&/' | "${psql_command[@]}" "$dsn" -c 'COPY events FROM STDIN'
seq 2 1000 | sed 's/.*/&\t&\t1/' | "${psql_command[@]}" "$dsn" -c 'COPY events FROM STDIN'
run_move
run_sql "DELETE FROM events WHERE tenant_id = 1 AND line_number % 10 = 0"
timeout_seconds=60 assert_pgrekey reshard rollback
assert_sql "row count" 180999 "SELECT count(*) FROM events"
