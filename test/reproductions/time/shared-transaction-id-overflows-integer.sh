#!/usr/bin/env bash
# Trigger: an integer column's default is txid_current(), and the first statement that reads it has rows on two shards.
# Expected: one ID for each transaction. Actual: each shard's own ID, or 22003 for an ID that a router issued.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE audit (customer_id bigint, transaction_id integer DEFAULT txid_current())"
dsn=$(get_primary_dsns current | head -n 1) run_sql "DO 'BEGIN FOR n IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'"
for statement in "INSERT INTO audit VALUES (1), (2)" "UPDATE audit SET transaction_id = DEFAULT"; do
    assert_sql "count of transaction IDs after $statement" 1 "$statement" "SELECT count(DISTINCT transaction_id) FROM audit"
done
