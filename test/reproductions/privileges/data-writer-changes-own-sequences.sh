#!/usr/bin/env bash
# Trigger: a member of pg_write_all_data calls setval on a sequence of schema pgrekey, on a managed shard and through a router.
# Expected: no trigger or policy can protect a sequence, so the shard denies the login, and the router refuses the call.
# Actual: on the shard it changes the sequence.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE etl LOGIN PASSWORD '$verifier' IN ROLE pg_write_all_data"
setval_sql="SELECT setval('pgrekey.reference_writer', 1000)"
dsn=$(format_role_dsn etl "$dsn")
run_sql "INSERT INTO orders VALUES (1)"
! try_sql "$setval_sql" || report_fault "an error for setval through the router" success
dsn=$(format_role_dsn etl "$(get_primary_dsns current)") try_sql "$setval_sql" || true
[[ $result == *'requires a valid client certificate'* ]] || report_fault "a denied login to the shard" "$result"
