#!/usr/bin/env bash
# Trigger: SET TRANSACTION READ ONLY after a savepoint, and then ROLLBACK AND CHAIN.
# Expected: as on a shard, the next transaction can write. Actual: it is read-only, and its INSERT fails with 25006.
# WITHOUT_TRIGGER=1 rolls back to the savepoint first.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
statements=(BEGIN "SAVEPOINT inner_block" "SET TRANSACTION READ ONLY")
[[ ! ${WITHOUT_TRIGGER:-} ]] || statements+=("ROLLBACK TO inner_block")
statements+=("ROLLBACK AND CHAIN")
run_on_layout current "${statements[@]}" "SHOW transaction_read_only"
[[ $result == off ]] || fail_setup "a shard has transaction_read_only $result"
assert_sql "the inserted customer_id" 1 "${statements[@]}" "INSERT INTO orders VALUES (1) RETURNING customer_id" COMMIT
