#!/usr/bin/env bash
# A REPEATABLE READ transaction reads tenant 8, a cut moves tenant 7 of another range, and the transaction inserts a row of tenant 8 with ON CONFLICT DO NOTHING.
# Promise: router.md "Cuts and failovers" (40001 only if it writes a range that a cut touches). Expected, as in release 0.2.0: success. Actual: 40001.
# WITHOUT_TRIGGER=1 omits ON CONFLICT.
. "$(dirname "$0")/../lib.sh"
clause='ON CONFLICT DO NOTHING'; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || clause=''
start_cluster --shards 1 <<'SQL'
CREATE TABLE accounts (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO accounts (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 200) n;
SQL
start_move --shards 1 # Tenants 7, 8 and 10 are in three different ranges.
run_pgrekey reshard cutover --tenant 10
open_client writer "$dsn"
query_client writer "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE customer_id = 8 AND tenant_id = 8"
run_pgrekey reshard cutover --tenant 7
send_query writer "INSERT INTO accounts (customer_id, tenant_id) VALUES (8, 8) $clause; COMMIT"; read_result writer
assert_equal "result of the transaction" success "${result:-success}"
echo "as expected"
