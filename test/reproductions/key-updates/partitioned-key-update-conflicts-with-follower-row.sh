#!/usr/bin/env bash
# Trigger: between cuts, one transaction deletes an account, and gives its tenant_id to another account, which thereby changes its partition. No fault.
# Promise: guarantees.md 2 ("A write's row count and its constraint errors are reads too").
# Expected: success, or 40001. Actual: 23505, from the follower row of the deleted account, if the two tenants are in different layouts.
# WITHOUT_TRIGGER=1 puts both tenants in one partition.
. "$(dirname "$0")/../lib.sh"
bound=100; [[ ! ${WITHOUT_TRIGGER:-} ]] || bound=1000
start_cluster --shards 1 <<SQL
CREATE TABLE accounts (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id)) PARTITION BY RANGE (tenant_id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO ($bound);
CREATE TABLE high_accounts PARTITION OF accounts DEFAULT;
INSERT INTO accounts SELECT n, n + tenant_offset FROM generate_series(1, 20) n, unnest('{0,100}'::int[]) tenant_offset;
SQL
start_move --shards 1
assert_pgrekey reshard cutover --percent 50
for id in {1..20}; do
    try_sql BEGIN "DELETE FROM accounts WHERE customer_id = $id AND tenant_id = $((id + 100))" \
        "UPDATE accounts SET tenant_id = $((id + 100)) WHERE customer_id = $id AND tenant_id = $id" COMMIT ||
        [[ $result == 'ERROR 40001'* ]] || is_sql_refusal || report_fault "success for customer $id" "$result"
done
