#!/usr/bin/env bash
# A transaction writes, becomes READ ONLY, and ends with COMMIT AND CHAIN.
# Promise: sql.md "Sessions". Expected: the chained transaction refuses a write with 25006. Actual: it stores the row.
# WITHOUT_TRIGGER=1 omits the first write.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
first_statement="INSERT INTO orders VALUES (1)"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || first_statement="SHOW work_mem"
assert_sqlstate_or_refusal "a write in the chained transaction" 25006 BEGIN "$first_statement" "SET TRANSACTION READ ONLY" \
    "COMMIT AND CHAIN" "INSERT INTO orders VALUES (2)" COMMIT
echo "as expected"
