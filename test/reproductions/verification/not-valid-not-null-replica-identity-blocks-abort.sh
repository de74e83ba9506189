#!/usr/bin/env bash
# Needs version 18.
# Trigger: tenant_id has NOT NULL ... NOT VALID and old NULLs, and is part of a unique index that the move makes the replica identity.
# After the cutover the new shard loses its slot, so its rows are copied to the old shard again. The exemption of the NULLs fails,
# because PostgreSQL does not drop the NOT NULL of a column of the replica identity.
# Expected: the plan refuses the table, or `reshard abort` restores both rows. Actual: the copy repeats 23502, and the abort does not finish.
. "$(dirname "$0")/../lib.sh"
unique_constraint=', UNIQUE (customer_id, tenant_id, id)'
[[ ${WITHOUT_TRIGGER:-} ]] && unique_constraint=''
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint, amount integer $unique_constraint);
    INSERT INTO invoices (customer_id, tenant_id, amount) VALUES (1, NULL, 10), (1, 1, 20);
    ALTER TABLE invoices ADD CONSTRAINT tenant_is_set NOT NULL tenant_id NOT VALID"
run_move --shards 1
drop_logical_slot "$(get_primary_dsns target)"
wait_until 20 is_move_status 'any(.sources[]; .generation > 1)' || fail_setup "the stream has not begun a new generation"
timeout_seconds=40 assert_pgrekey reshard abort
assert_sql amounts '10 20' "SELECT amount FROM invoices ORDER BY amount"
