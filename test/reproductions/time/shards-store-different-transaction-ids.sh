#!/usr/bin/env bash
# Trigger: a column's default is txid_current(), and one transaction inserts on two shards.
# Expected: both rows have one transaction ID. Actual: each has its shard's. WITHOUT_TRIGGER=1 inserts on one shard.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE audit (customer_id bigint, transaction_id bigint DEFAULT txid_current())"
dsn=$(get_primary_dsns current | head -n 1) run_sql "DO 'BEGIN FOR n IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'"
second_customer=2; [[ ! ${WITHOUT_TRIGGER:-} ]] || second_customer=1
run_refusable_sql BEGIN "INSERT INTO audit VALUES (1)" "INSERT INTO audit VALUES ($second_customer)" COMMIT
assert_sql "count of transaction IDs" 1 "SELECT count(DISTINCT transaction_id) FROM audit"
