#!/usr/bin/env bash
# Trigger: a move from 1 to 4 shards needs a single cut. 500 clients run single UPDATE statements of 0.2 s on distinct rows, so that
# each waits about 2 s for one of the router's connections. The operator runs `reshard cutover`, because the old layout is overloaded.
# Expected: the router holds new writers, the open statements end within 0.2 s, and all ranges move.
# Actual: no range moves. The writers that wait for a connection have already passed the hold.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total bigint, PRIMARY KEY (customer_id, tenant_id));
    ALTER TABLE invoices ENABLE ROW LEVEL SECURITY; CREATE POLICY is_valid ON invoices USING (total + 1 > 0);"
run_sql "INSERT INTO invoices VALUES $(seq 5000 | sed 's/.*/(&, &, 0)/' | paste -sd ,)" \
    "INSERT INTO invoices VALUES $(seq 5001 10000 | sed 's/.*/(&, &, 0)/' | paste -sd ,)"
start_move --shards 4
client_count=500
[[ ! ${WITHOUT_TRIGGER:-} ]] || client_count=35
start_load $client_count 'UPDATE invoices SET total = total + 1 + length(pg_sleep(0.2)::text) WHERE customer_id = :id AND tenant_id = :id;'
assert_pgrekey reshard cutover
