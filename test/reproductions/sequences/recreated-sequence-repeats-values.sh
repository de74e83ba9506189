#!/usr/bin/env bash
# Trigger: direct DDL creates a sequence on each shard, and later drops it and creates it with another increment. WITHOUT_TRIGGER=1 keeps the increment.
# Promise: "the leader interleaves a sequence that was created identically on each shard", and it repeats values for up to 5 s.
# Expected: the shards' values differ after 15 s. Actual: they stay equal.
. "$(dirname "$0")/../lib.sh"
increment=50; [[ ! ${WITHOUT_TRIGGER:-} ]] || increment=1
start_cluster --shards 2 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_on_layout current "CREATE SEQUENCE numbers"
sleep 8
run_on_layout current "DROP SEQUENCE numbers; CREATE SEQUENCE numbers INCREMENT $increment"
sleep 15
run_on_layout current "SELECT nextval('numbers')"
assert_equal "count of distinct values" 2 "$(wc -w <<<"$result")"
