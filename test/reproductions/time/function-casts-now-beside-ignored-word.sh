#!/usr/bin/env bash
# Trigger: on two shards, a function casts the text 'at now', which PostgreSQL reads as 'now'. WITHOUT_TRIGGER=1 casts 'now'.
# Expected: one time in the transaction, or a refusal. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
label="at now"
[[ ! ${WITHOUT_TRIGGER:-} ]] || label=now
start_cluster <<SQL
CREATE TABLE events (customer_id bigint, label text DEFAULT '$label');
INSERT INTO events VALUES (1), (2);
CREATE FUNCTION parse_time(label text) RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN label::timestamptz; END';
SQL
read_time="SELECT extract(epoch FROM parse_time(label)) FROM events WHERE customer_id"
run_refusable_sql BEGIN "$read_time = 1" "$read_time = 2" COMMIT
assert_equal "the first shard's time" "${result% *}" "${result#* }"
