#!/usr/bin/env bash
# Trigger: after `reshard start`, a direct CREATE UNIQUE INDEX CONCURRENTLY on the old shard exceeds its lock_timeout.
# PostgreSQL enforces the invalid index for every write, but the comparison of the layouts omits it.
# Expected: the cutover is refused, or a duplicate gets 23505 after it as it did before. Actual: the duplicate is acknowledged.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/invalidindex.bash"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number text, PRIMARY KEY (customer_id, tenant_id, id));
    INSERT INTO invoices VALUES (1, 1, 1, 'A-1')"
start_move --shards 1
dsn=${admin_dsns[0]} create_interrupted_index report "CREATE UNIQUE INDEX CONCURRENTLY invoices_number ON invoices (customer_id, tenant_id, number)"
assert_sqlstate_or_refusal "a duplicate before the cutover" 23505 "INSERT INTO invoices VALUES (1, 1, 2, 'A-1')"
run_refusable_pgrekey reshard cutover
assert_sqlstate_or_refusal "a duplicate after the cutover" 23505 "INSERT INTO invoices VALUES (1, 1, 2, 'A-1')"
