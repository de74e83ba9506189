#!/usr/bin/env bash
# Trigger: direct DDL replaces an integer sequence with a bigint one that starts after the shard's own values, with 6 s after each shard.
# SHARD_COUNT=1 stops after the first shard. WITHOUT_TRIGGER=1 keeps the type integer.
# Promise: a sequence from DDL without a router repeats values "for up to 5 s".
# Expected: distinct values 16 s later. Actual: the leader skips the sequence, and both shards issue the same values.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 2 <<<"CREATE SEQUENCE numbers AS integer;
    CREATE TABLE invoices (id bigint DEFAULT nextval('numbers'), customer_id bigint, PRIMARY KEY (customer_id, id))"
insert_rows() { for ((row = 0; row < $2; row++)); do run_sql "INSERT INTO invoices (customer_id) VALUES ($1)"; done; } # CUSTOMER_ID ROW_COUNT
insert_rows 1 3; insert_rows 2 5
for shard_dsn in $(get_primary_dsns current | sed -n "1,${SHARD_COUNT:-2}p"); do
    dsn=$shard_dsn run_sql "SELECT max(id) + 1 FROM invoices"
    dsn=$shard_dsn run_sql "DROP SEQUENCE numbers CASCADE; CREATE SEQUENCE numbers ${WITHOUT_TRIGGER:+AS integer} START $result;
        GRANT ALL ON numbers TO PUBLIC; ALTER TABLE invoices ALTER id SET DEFAULT nextval('numbers')"
    sleep 6
done
sleep 10
insert_rows 1 40; insert_rows 2 40
run_sql "SELECT id FROM invoices"
assert_equal "count of repeated values" 0 "$(tr ' ' '\n' <<<"$result" | sort | uniq -d | wc -l)"
