#!/usr/bin/env bash
# Trigger: after the cutover, a consumer creates its slot only on the new shard. The operator then runs `rollback`, `abort` and `cleanup`.
# Expected: each is refused and names the slot, until --ignore-slot names it too. Actual: all succeed, and the feed ends.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/consumer.bash"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards=1
run_on_layout target "SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')"
assert_slot_refusal reshard rollback
assert_slot_refusal reshard abort --ignore-slot other
assert_pgrekey reshard abort --ignore-slot warehouse
assert_slot_refusal reshard cleanup --yes
assert_pgrekey reshard cleanup --yes --ignore-slot warehouse
