#!/usr/bin/env bash
# Trigger: release 0.1.0 has attached shards whose interleaved sequence has MAXVALUE 9999, because its numbers have four digits.
# The cluster is upgraded before any move, and then moves. The control attaches with the new program.
# Promise: a router returns an answer that one server could give; planning.md#sequences keeps a declared MAXVALUE.
# Expected: no number above 9999 (2200H once they are used up). Actual: the shards issue five-digit numbers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers INCREMENT 2 START $((index + 1)) MAXVALUE 9999" \
        "CREATE TABLE invoices (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number bigint DEFAULT nextval('numbers'))"
done
attach_servers 0 1 </dev/null
upgrade_cluster
run_move --shards 1
try_sql "INSERT INTO invoices (customer_id, tenant_id) SELECT 1, 1 FROM generate_series(1, 12000)" || [[ $result == 'ERROR 2200H'* ]] || fail_setup "$result"
assert_sql "count of numbers above MAXVALUE" 0 "SELECT count(*) FROM invoices WHERE number > 9999"
