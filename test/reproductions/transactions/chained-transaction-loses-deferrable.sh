#!/usr/bin/env bash
# A REPEATABLE READ, READ ONLY, DEFERRABLE block ends with COMMIT AND CHAIN, and the next block reads customers of two shards.
# PostgreSQL carries DEFERRABLE over, but txn.State.BeginChain omits IsDeferrable, so the block takes no snapshot of all shards.
# Expected: both rows. Actual: 0A000 for the second shard, with a hint to use the mode that the transaction has.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
SQL
run_sql "INSERT INTO invoices VALUES (1, 7), (2, 8)"
begin='BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY, DEFERRABLE' chain='COMMIT AND CHAIN'
[[ -z ${WITHOUT_TRIGGER:-} ]] || chain="COMMIT; $begin"
assert_sql "mode and ids" "on 7 8" "$begin" "$chain" "SHOW transaction_deferrable" "SELECT id FROM invoices WHERE customer_id = 1" \
    "SELECT id FROM invoices WHERE customer_id = 2" COMMIT
