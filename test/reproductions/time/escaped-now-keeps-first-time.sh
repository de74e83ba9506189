#!/usr/bin/env bash
# Trigger: ten sessions run a parameterized UPDATE that stores the constant E'\tnow', whose escape sequence puts a letter before the word.
# WITHOUT_TRIGGER=1 has a space instead.
# Expected: each execution stores its own time. Actual: all store the time of the first, because the pooled statement is reused.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE tokens (customer_id bigint PRIMARY KEY, used_at timestamptz); INSERT INTO tokens VALUES (1)"
constant="E'\\tnow'"
[[ ! ${WITHOUT_TRIGGER:-} ]] || constant="E' now'"
for _ in {1..10}; do
    "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" <<<"UPDATE tokens SET used_at = $constant WHERE customer_id = \$1 RETURNING used_at \\bind 1 \\g"
done >"$work_directory/times"
assert_equal "the count of distinct times" 10 "$(sort -u "$work_directory/times" | wc -l)"
