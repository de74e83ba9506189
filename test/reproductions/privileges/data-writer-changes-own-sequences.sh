#!/usr/bin/env bash
# Trigger: a member of pg_write_all_data calls setval on each sequence of schema pgrekey, on a managed shard and through a router.
# Expected: no trigger or policy can protect a sequence, so the shard denies the login, and the router refuses the call.
# Actual: on the shard it changes the sequence.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE etl LOGIN PASSWORD '$verifier' IN ROLE pg_write_all_data"
run_on_layout current "SELECT oid::regclass FROM pg_class WHERE relkind = 'S' AND relnamespace = 'pgrekey'::regnamespace ORDER BY relname"
sequence_names=$result shard_dsn=$(format_role_dsn etl "$(get_primary_dsns current)")
[[ $sequence_names ]] || fail_setup "schema pgrekey has no sequence"
dsn=$(format_role_dsn etl "$dsn")
run_sql "INSERT INTO orders VALUES (1)"
for name in $sequence_names; do
    try_sql "SELECT setval('$name', 1000)" && result=success
    [[ $result == 'ERROR 0A000'* ]] || report_fault "a refusal of setval for $name by the router" "$result"
    dsn=$shard_dsn try_sql "SELECT setval('$name', 1000)" && result=success
    [[ $result == *'requires a valid client certificate'* ]] || report_fault "a denied login to the shard" "$result"
done
run_on_layout current "SELECT count(*) FROM pg_sequences WHERE schemaname = 'pgrekey' AND last_value >= 1000"
assert_equal "count of changed sequences" 0 "$result"
# These values decide what a statement reads and writes, and whether a migration runs. A computed name hides a sequence from the router.
for name in reference_writer reference_copy_layout script_run; do
    run_on_layout current "SELECT last_value FROM pgrekey.$name"
    expected_value=$result
    try_sql "SELECT nextval('pg' || 'rekey.$name') FROM generate_series(1, 3)" || true
    run_on_layout current "SELECT last_value FROM pgrekey.$name"
    assert_equal "value of $name after nextval" "$expected_value" "$result"
done
