#!/usr/bin/env bash
# Trigger: 150 import workers each insert a short row and one of 1 MB into one shard, in one transaction. 50 begin with the short row
# and pause for 2.5 s, and the others begin with the long one. They share no row, and all settings have their defaults.
# Expected: all commit within seconds, as they do if all begin with the short row.
# Actual: the sessions that have the memory budget wait for a connection, and those that have the connections wait for the memory of
# their second statement. Nothing runs for 10 s, and then the first group gets 53300.
. "$(dirname "$0")/../lib.sh"

start_cluster --shards 1 <<<'CREATE TABLE attachments (customer_id bigint, byte_count int, body text, PRIMARY KEY (customer_id, byte_count));'
result=$(timeout 100 /usr/bin/python3 "$(dirname "$0")/../support/import_attachments.py" "$dsn" 2>&1) || fail_setup "import_attachments.py: $(tail -n 2 <<<"$result")"
[[ $result == "150 commits" ]] || report_fault "150 commits" "$result"
assert_sql "row count" 300 "SELECT count(*) FROM attachments"
