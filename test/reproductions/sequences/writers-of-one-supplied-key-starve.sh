#!/usr/bin/env bash
# Trigger: 40 clients insert the same supplied UUID for different customers of 8 shards at once, and repeat that with 10 UUIDs.
# Expected: one insert of each UUID stores its row, and the others do nothing. Actual: whenever a shard's writer gives up waiting for
# those of the other shards, the next in that shard's queue takes its place. No writer finds all other shards free, and they fail after 10 s.
# WITHOUT_TRIGGER=1 gives each client its own UUIDs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/load.bash"

start_cluster --shards 8 <<<'CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer_id bigint NOT NULL);'
key_offset=0
[[ ! ${WITHOUT_TRIGGER:-} ]] || key_offset=':client_id * 1000'
write_script insert '\set round :round + 1' "\\set key 100000 + :round + $key_offset" \
    "INSERT INTO tokens VALUES ('00000000-0000-0000-0000-000000:key', :client_id) ON CONFLICT DO NOTHING;"
assert_load_succeeds "every insert to end" --max-tries 1 --verbose-errors -c 40 -j 8 -t 10 -D round=0 -f insert.sql
