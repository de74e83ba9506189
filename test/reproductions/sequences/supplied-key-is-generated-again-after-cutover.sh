#!/usr/bin/env bash
# During a move, before the first cut, a client supplies a serial primary key that is ahead of its sequence. After the cutover, rows take the default.
# Promise: sql.md "Generated keys": a value ahead of its sequence advances the sequence, and such keys are unique across shards.
# Expected: distinct ids (or 23505). Actual: a new shard generates the supplied id, and two rows have one primary key. A rollback does the same.
# Each table gets a value of another residue class. WITHOUT_TRIGGER=1 supplies the values after the cutover.
. "$(dirname "$0")/../lib.sh"
supplied_ids=({101..104})
supply_ids() { for id in "${supplied_ids[@]}"; do run_sql "INSERT INTO invoices_$id VALUES (1, 1, $id)"; done; }
start_cluster < <(printf 'CREATE TABLE invoices_%s (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, id bigserial PRIMARY KEY);' "${supplied_ids[@]}")
start_move --shards=2
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || supply_ids
assert_pgrekey reshard cutover
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || supply_ids
for id in "${supplied_ids[@]}"; do
    for tenant_id in {2..9}; do
        try_sql "INSERT INTO invoices_$id (customer_id, tenant_id) VALUES (2, $tenant_id)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "$result"
    done
    assert_sql "row count of the primary key $id:" 1 "SELECT count(*) FROM invoices_$id WHERE id = $id"
done
echo "as expected"
