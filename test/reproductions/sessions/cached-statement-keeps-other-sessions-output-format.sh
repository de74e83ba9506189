#!/usr/bin/env bash
# Trigger: one session runs a parameterized point read that casts a constant bytea and a constant float to text. Another session with
# its own bytea_output and extra_float_digits then runs it. WITHOUT_TRIGGER=1 omits the first session.
# Expected: each session gets the text of its own settings. Actual: the second gets the first one's, which the pooled plan has folded.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)"
query="SELECT 'abc'::bytea::text, (1 / 3::float8)::text FROM invoices WHERE customer_id = \$1 \\bind 1 \\g"
run_queries() { result=$({ echo "$1;"; for _ in {1..20}; do echo "$query"; done; } | "${psql_command[@]}" "$dsn" | sort -u | paste -sd ' '); } # SETTINGS_SQL
[[ ${WITHOUT_TRIGGER:-} ]] || run_queries ""
run_queries "SET bytea_output = escape; SET extra_float_digits = 0"
assert_equal "the second session's texts" "abc|0.333333333333333" "$result"
