#!/usr/bin/env bash
# Trigger: 200 clients run short transactions with one INSERT and one advisory lock, half of them in each order.
# No two transactions share a row or a lock key, and all settings have their defaults.
# Expected: every transaction commits, as it does if all take the lock first.
# Actual: one kind holds all connections for advisory locks, the other all those for transactions, and both get 53300 after 10 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/load.bash"

start_cluster --shards 1 <<<'CREATE TABLE invoices (customer_id bigint NOT NULL);'
insert_sql='INSERT INTO invoices VALUES (:client_id);' lock_sql='SELECT pg_advisory_xact_lock(:client_id);'
write_script lock_first 'BEGIN;' "$lock_sql" '\sleep 20 ms' "$insert_sql" 'COMMIT;'
write_script insert_first 'BEGIN;' "$insert_sql" '\sleep 20 ms' "$lock_sql" 'COMMIT;'
second_script=insert_first.sql
[[ ! ${WITHOUT_TRIGGER:-} ]] || second_script=lock_first.sql
assert_load_succeeds "every transaction to commit" -c 200 -T 12 -f lock_first.sql -f $second_script
