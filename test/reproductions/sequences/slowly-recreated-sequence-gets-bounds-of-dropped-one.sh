#!/usr/bin/env bash
# Trigger: direct DDL drops a sequence that started at 1000000, and creates it with MAXVALUE 999999, with 3 s between the shards.
# WITHOUT_TRIGGER=1 omits the delay.
# Promise: "the leader interleaves a sequence that was created identically on each shard".
# Expected: distinct values within the declared bounds. Actual: the leader applies the position and the MAXVALUE of the dropped sequence.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 2 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); CREATE SEQUENCE numbers START 1000000"
for shard_dsn in $(get_primary_dsns current); do
    dsn=$shard_dsn run_sql "DROP SEQUENCE numbers; CREATE SEQUENCE numbers MAXVALUE 999999"
    [[ ${WITHOUT_TRIGGER:-} ]] || sleep 3
done
is_interleaved() { run_on_layout current "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = 'numbers'"; [[ $result == t ]]; }
wait_until 70 is_interleaved || report_fault "an interleaved sequence" "$result"
run_on_layout current "SELECT nextval('numbers')"
assert_equal "count of distinct values" 2 "$(wc -w <<<"$result")"
for value in $result; do ((value <= 999999)) || report_fault "a value of at most 999999" "$value"; done
