#!/usr/bin/env bash
# Trigger: between cuts, overlapping transactions of 0.3 to 0.5 s delete a referenced row and reuse its key for a tenant of the other layout.
# WITHOUT_TRIGGER=1 inserts other keys, and holds no lock.
# Expected: the reverse stream keeps applying changes, and `abort` does not wait for the lock of such writers.
# Actual: the applier never gets the advisory lock that those writers share, so the stream stops until they do.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, order_id bigint REFERENCES orders ON DELETE CASCADE);
INSERT INTO orders (customer_id, tenant_id) SELECT 1, 10 FROM generate_series(1, 6000);
SQL
start_move --shards 1 --assume-colocated all
run_pgrekey reshard cutover --tenant 10
for first_id in {1..6}; do
    for id in $(seq "$first_id" 6 6000); do
        echo "DELETE FROM orders WHERE id = $id AND tenant_id = 10; BEGIN; INSERT INTO orders VALUES (${WITHOUT_TRIGGER:+-}$id, 1, 7);"
        printf '%s\n' "\\! sleep 0.$((30 + RANDOM % 21))" 'COMMIT;'
    done >"$work_directory/writer$first_id.sql"
    "${psql_command[@]}" "$dsn" -f "$work_directory/writer$first_id.sql" &>>"$work_directory/writers.log" &
    writer_pids+=($!)
    sleep 0.1
done
wait_until 30 is_sql_true "SELECT count(*) >= 30 FROM orders WHERE tenant_id = 7" || fail_setup "the writers: $(head -n 3 "$work_directory/writers.log")"
old_dsn=$(get_primary_dsns current)
for item_count in {1..3}; do
    run_sql "INSERT INTO items (customer_id, tenant_id) VALUES (1, 10)"
    dsn=$old_dsn wait_until 30 is_sql_true "SELECT count(*) = $item_count FROM items" || report_fault "item $item_count on the old shard" "none after 30 s"
done
assert_equal "output of the writers" "" "$(head -n 3 "$work_directory/writers.log")"
kill "${writer_pids[@]}"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then # This simulates writers that never leave a gap, without their row locks, which also delay a cut.
    open_client holder "$old_dsn"
    query_client holder "SELECT pg_advisory_lock_shared(1380339267, -8)"; send_query holder "SELECT pg_sleep(300)"
fi
run_sql "INSERT INTO items (customer_id, tenant_id) VALUES (1, 10)"
assert_pgrekey reshard abort
assert_sql "item count" 4 "SELECT count(*) FROM items"
