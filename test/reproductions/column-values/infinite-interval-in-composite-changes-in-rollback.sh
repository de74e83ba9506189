#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 17 or later in POSTGRES_BIN.
# Trigger: after the cutover of a move from version 15, a client stores the interval 'infinity' in a field of a composite type.
# Expected: the write is refused, or `reshard rollback` keeps the value. Actual: version 15 reads the same 16 bytes as a finite interval.
# WITHOUT_TRIGGER=1 stores a finite interval.
. "$(dirname "$0")/../lib.sh"
duration=infinity
[[ ! ${WITHOUT_TRIGGER:-} ]] || duration='1 year'
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<<"CREATE TYPE term AS (price integer, duration interval);
    CREATE TABLE subscriptions (customer_id bigint, tenant_id bigint, term term, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_refusable_sql "INSERT INTO subscriptions VALUES (1, 1, ROW(10, '$duration'))"
run_refusable_pgrekey reshard rollback
assert_sql duration "$duration" "SELECT (term).duration FROM subscriptions WHERE customer_id = 1 AND tenant_id = 1"
