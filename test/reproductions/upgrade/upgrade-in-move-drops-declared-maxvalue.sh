#!/usr/bin/env bash
# Trigger: release 0.1.0 has attached shards whose interleaved sequence has MAXVALUE 9999. The cluster is upgraded in phase streaming,
# before the first cut, when no number above 9999 exists. The control upgrades before the move starts.
# Promise: a router returns an answer that one server could give; the upgrade works "also in the middle of a move".
# Expected: no number above 9999 (2200H once they are used up). Actual: the new shard issues five-digit numbers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers INCREMENT 2 START $((index + 1)) MAXVALUE 9999" \
        "CREATE TABLE invoices (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number bigint DEFAULT nextval('numbers'))"
done
attach_servers 0 1 </dev/null
if [[ ${WITHOUT_TRIGGER:-} ]]; then upgrade_cluster; start_move --shards 1; else start_move --shards 1; upgrade_cluster; fi
run_refusable_pgrekey reshard cutover
try_sql "INSERT INTO invoices (customer_id, tenant_id) SELECT 1, 1 FROM generate_series(1, 12000)" || [[ $result == 'ERROR 2200H'* ]] || fail_setup "$result"
assert_sql "count of numbers above MAXVALUE" 0 "SELECT count(*) FROM invoices WHERE number > 9999"
