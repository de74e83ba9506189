#!/usr/bin/env bash
# Trigger: no fault. Between cuts, four clients run 50 ms transactions that write a row and then move it to a tenant of the other layout.
# The verification's slot waits for such a transaction, which waits for the verification's hold on evictions. After 3 s the transaction
# passes the hold, which voids the verification, and the next attempt meets the next transaction.
# Expected: `reshard verify` of a few hundred rows finishes. Actual: it is repeated for as long as the traffic lasts.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, PRIMARY KEY (customer_id, tenant_id, number));
INSERT INTO invoices SELECT 1, n, n FROM generate_series(1, 200) n;
SQL
start_move --shards 1
find_range() { "$PGREKEY" reshard cutover --tenant "$1" --dry-run --json | jq .span.first; } # TENANT_ID
for other_tenant in {2..200}; do [[ $(find_range "$other_tenant") == "$(find_range 1)" ]] || break; done
run_pgrekey reshard cutover --tenant 1
[[ ${WITHOUT_TRIGGER:-} ]] && other_tenant=1
"${PYTHON:-/usr/bin/python3}" "$(dirname "$0")/../support/key_update_transactions.py" "$dsn" 1 "$other_tenant" "$work_directory/stop" &
sleep 2
timeout_seconds=60 assert_pgrekey reshard verify
touch "$work_directory/stop"
