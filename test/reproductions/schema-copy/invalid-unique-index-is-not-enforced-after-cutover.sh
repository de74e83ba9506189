#!/usr/bin/env bash
# Trigger: a CREATE UNIQUE INDEX CONCURRENTLY on the old shard exceeded its lock_timeout before the attach. PostgreSQL enforces
# the resulting invalid index for every write, but pg_dump omits it, and neither the plan nor the comparison of the layouts reads it.
# Expected: the attach or the plan refuses the index, or a duplicate invoice number gets 23505 after the cutover as it did before.
# Actual: the duplicate is acknowledged.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/invalidindex.bash"
attach_shard_with_interrupted_index "CREATE UNIQUE INDEX CONCURRENTLY invoices_number ON invoices (customer_id, tenant_id, number)" <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number text, PRIMARY KEY (customer_id, tenant_id, id));
INSERT INTO invoices VALUES (1, 1, 1, 'A-1');
SQL
assert_sqlstate_or_refusal "a duplicate before the move" 23505 "INSERT INTO invoices VALUES (1, 1, 2, 'A-1')"
run_move --shards 1
assert_sqlstate_or_refusal "a duplicate after the cutover" 23505 "INSERT INTO invoices VALUES (1, 1, 2, 'A-1')"
