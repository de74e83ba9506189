#!/usr/bin/env bash
# Trigger: between cuts, a join by the old key of a new customer waits for a slow old shard after its lookup. Meanwhile one
# transaction inserts that customer's first two rows on two new shards, and the stream of one of them lags.
# Expected: the join returns both rows or none. Actual: it returns one, a follower row that it reads without a filter.
# WITHOUT_TRIGGER=1 reads the same rows without a join, under the same delays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE lines (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id), FOREIGN KEY (customer_id, tenant_id) REFERENCES invoices);
INSERT INTO invoices SELECT id, id, 0 FROM generate_series(1, 200) AS id;
SQL
start_move --shards=2
run_pgrekey reshard cutover --percent 90
find_tenant shard2_000; first_tenant=$tenant_id
find_tenant shard2_001; second_tenant=$tenant_id
old_dsn=$(get_shard_dsn shard1_000)

format_insert() { # CUSTOMER_ID
    echo "BEGIN; INSERT INTO invoices VALUES ($1, $first_tenant, 100), ($1, $second_tenant, -100);
        INSERT INTO lines VALUES ($1, $first_tenant), ($1, $second_tenant); COMMIT"
}
format_read() { # CUSTOMER_ID
    local tables="invoices JOIN lines USING (customer_id, tenant_id)"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || tables=invoices
    echo "SELECT count(*), coalesce(sum(amount), 0) FROM $tables WHERE customer_id = $1"
}
open_client reader "$dsn"
open_client writer "$dsn"
query_client writer "$(format_insert 1000)"
query_client reader "$(format_read 1000)"
assert_equal "the row count and sum of customer 1000" "2|0" "$result"
query_client reader "$(format_read 1001)"

suspend_backends shard2_001 "backend_type = 'walsender' AND datname IS NOT NULL"
lagging_pids=("${suspended_pids[@]}") suspended_pids=()
suspend_backends shard1_000 "usename = 'app'"
slow_pids=("${suspended_pids[@]}") suspended_pids+=("${lagging_pids[@]}")
send_query reader "$(format_read 1001)"
sleep 0.2
query_client writer "$(format_insert 1001)"
dsn=$old_dsn wait_until 5 is_sql_true "SELECT count(*) = 1 FROM lines WHERE customer_id = 1001" || fail_setup "the first stream did not deliver its row"
kill -CONT "${slow_pids[@]}"
read_result reader
[[ $result == "0|0" || $result == "2|0" || $result == "ERROR 40001"* ]] || report_fault "the row count and sum 0|0 or 2|0" "$result"
