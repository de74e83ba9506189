#!/usr/bin/env bash
# One of 4 shards uses its class of a smallserial up to the maximum. Other shards then insert, and the leader resizes the classes.
# Expected: every value is unique, or nextval fails with 2200H. Actual: other shards issue the first shard's last values again.
# WITHOUT_TRIGGER=1 uses a serial, which is far from its maximum.
. "$(dirname "$0")/../lib.sh"
column_type=smallserial
[[ ${WITHOUT_TRIGGER:-} ]] && column_type=serial
start_cluster --shards 4 <<<"CREATE TABLE tickets (customer_id bigint, number $column_type)"
mapfile -t shard_dsns < <(get_primary_dsns current)
run_sql "INSERT INTO tickets (customer_id) VALUES $(seq -s , -f '(%g)' 30)"
for index in {0..3}; do dsn=${shard_dsns[index]} run_sql "SELECT min(customer_id) FROM tickets"; customer_ids[index]=$result; done
insert_rows() { # SHARD_INDEX ROW_COUNT
    seq "$2" | sed "s/.*/${customer_ids[$1]}/" >"$work_directory/rows.csv"
    try_sql "\\copy tickets (customer_id) FROM $work_directory/rows.csv"
}
has_stride() { # SHARD_INDEX STRIDE
    dsn=${shard_dsns[$1]} is_sql_true "SELECT seqincrement = $2 FROM pg_sequence WHERE seqrelid = 'tickets_number_seq'::regclass"
}
sleep 3 # The leader records the initial positions.
insert_rows 0 3000
wait_until 20 has_stride 0 2 || fail_setup "the first shard does not get half of the values"
sleep 3
dsn=${shard_dsns[0]} run_sql "SELECT (32767 - last_value) / 2 + (NOT is_called)::integer FROM tickets_number_seq"
insert_rows 0 "$result" || fail_setup "insert up to the maximum: $result"
sleep 3
for index in {1..3}; do insert_rows "$index" 1300 || true; done
sleep 5
for index in {1..3}; do for _ in {1..3}; do insert_rows "$index" 1 || true; done; done
assert_sql "count of repeated numbers" 0 "SELECT count(*) - count(DISTINCT number) FROM tickets"
