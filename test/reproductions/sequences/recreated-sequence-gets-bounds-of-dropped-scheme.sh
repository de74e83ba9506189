#!/usr/bin/env bash
# Trigger: two attached shards issue odd and even values from 1000001. After a cutover and an abort, direct DDL recreates the sequence
# with MAXVALUE 999999, with 3 s between the shards. WITHOUT_TRIGGER=1 gives the new sequence another name.
# Expected: values within the declared bounds. Actual: the leader applies the position and the MAXVALUE of the dropped sequence.
. "$(dirname "$0")/../lib.sh"
sequence_name=numbers; [[ ! ${WITHOUT_TRIGGER:-} ]] || sequence_name=other_numbers
start_server 0; start_server 1
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers START $((index + 1000001)) INCREMENT 2"
done
attach_servers 0 1 <<<"CREATE TABLE jobs (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move
assert_pgrekey reshard abort
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "DROP SEQUENCE numbers; CREATE SEQUENCE $sequence_name START $((index + 1)) INCREMENT 2 MAXVALUE 999999"
    sleep 3
done
for index in 0 1; do
    dsn=${admin_dsns[index]} try_sql "SELECT nextval('$sequence_name')" && ((result <= 999999)) || report_fault "a value of at most 999999" "$result"
done
