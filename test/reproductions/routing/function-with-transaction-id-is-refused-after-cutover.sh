#!/usr/bin/env bash
# Trigger: after a complete cutover and before `retire`, a transaction calls txid_current(), and then passes it to a user's function.
# WITHOUT_TRIGGER=1 omits the cutover.
# Expected: both return one value. Actual: the first runs on an old shard and the second on a new one, which gives 0A000.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, transaction_id bigint DEFAULT txid_current(), PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION format_id(bigint) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
SQL
start_move --shards=1
[[ ${WITHOUT_TRIGGER:-} ]] || run_pgrekey reshard cutover
try_sql BEGIN "SELECT txid_current()" "SELECT format_id(txid_current())" COMMIT || true
[[ $result == "${result%% *} ${result%% *}" ]] || report_fault "one transaction ID twice" "$result"
