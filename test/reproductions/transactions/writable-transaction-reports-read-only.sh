#!/usr/bin/env bash
# A transaction that has not written yet reads current_setting('transaction_read_only').
# Promise: guarantees.md "Differences from one server". Expected: off. Actual: on.
# WITHOUT_TRIGGER=1 uses SHOW.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
query="SELECT current_setting('transaction_read_only')"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || query="SHOW transaction_read_only"
assert_sql_or_refusal "transaction_read_only" off BEGIN "$query" COMMIT
echo "as expected"
