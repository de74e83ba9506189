#!/usr/bin/env bash
# Trigger: a read of two shards casts the text 'at now', which PostgreSQL reads as 'now'. WITHOUT_TRIGGER=1 casts 'now'.
# Expected: one time, or a refusal. Actual: each shard's own time.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
label="at now"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || label=now
start_cluster <<<"CREATE TABLE events (customer_id bigint, label text DEFAULT '$label'); INSERT INTO events VALUES (1), (2)"
read_time="SELECT label::timestamptz FROM events WHERE customer_id"
if try_sql BEGIN "$read_time = 1" "SELECT FROM pg_sleep(0.002)" "$read_time = 2" COMMIT; then
    assert_equal "count of times" 1 "$(grep -oE '[0-9]{2}:[0-9:.]+' <<<"$result" | sort -u | wc -l)"
else
    [[ $result == *"the text 'now'"* ]] || fail_setup "$result"
fi
