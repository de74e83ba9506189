#!/usr/bin/env bash
# Trigger: direct DDL drops a sequence that started at 1000000, and creates it with the same increment and MAXVALUE 999999 on each shard.
# WITHOUT_TRIGGER=1 gives the new sequence another name.
# Promise: "the leader interleaves a sequence that was created identically on each shard".
# Expected: values within the declared bounds. Actual: the leader applies the position and the MAXVALUE of the dropped sequence.
. "$(dirname "$0")/../lib.sh"
sequence_name=numbers; [[ ! ${WITHOUT_TRIGGER:-} ]] || sequence_name=other_numbers
old_options="START 1000000" new_options="MAXVALUE 999999"
start_cluster --shards 2 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); CREATE SEQUENCE numbers $old_options"
run_on_layout current "DROP SEQUENCE numbers; CREATE SEQUENCE $sequence_name $new_options"
is_interleaved() { run_on_layout current "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = '$sequence_name'"; [[ $result == t ]]; }
wait_until 35 is_interleaved || true
for shard_dsn in $(get_primary_dsns current); do
    dsn=$shard_dsn try_sql "SELECT nextval('$sequence_name')" && ((result <= 999999)) || report_fault "a value of at most 999999" "$result"
done
