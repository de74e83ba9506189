#!/usr/bin/env bash
# Trigger: a transaction calls txid_current(), and then a function that returns it. No default or trigger reads the ID.
# WITHOUT_TRIGGER=1 calls the function first.
# Expected: both return one value, or the second is refused. Actual: the transaction has two IDs, without an error.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE FUNCTION get_transaction_id() RETURNS bigint LANGUAGE sql AS 'SELECT txid_current()';
SQL
queries=("SELECT txid_current()" "SELECT get_transaction_id()")
[[ ! ${WITHOUT_TRIGGER:-} ]] || queries=("${queries[1]}" "${queries[0]}")
run_refusable_sql BEGIN "${queries[@]}" COMMIT
assert_equal "the second ID" "${result% *}" "${result#* }"
