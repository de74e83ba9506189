#!/usr/bin/env bash
# Between cuts, an upsert by a generated primary key gives the existing row another value of the new shard key.
# Promise: CHANGELOG: updates of a shard key work with ON CONFLICT; no refusal in sql.md "Updates of a shard key" applies.
# Expected: every upsert succeeds, as before the first cut and after the last. Actual: 0A000 for some tenants, also when repeated.
# WITHOUT_TRIGGER=1 cuts over all ranges.
. "$(dirname "$0")/../lib.sh"
percent=50
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || percent=100
start_cluster <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, id bigserial PRIMARY KEY)"
run_sql "INSERT INTO invoices SELECT 1, 1, id FROM generate_series(1, 20) AS id"
start_move --shards=2
assert_pgrekey reshard cutover --percent "$percent"
for id in {2..20}; do
    assert_sql "tenant_id" "$id" \
        "INSERT INTO invoices VALUES (1, $id, $id) ON CONFLICT (id) DO UPDATE SET tenant_id = excluded.tenant_id RETURNING tenant_id"
done
echo "as expected"
