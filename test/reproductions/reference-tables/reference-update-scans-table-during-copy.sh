#!/usr/bin/env bash
# During the copy, a client updates 40 rows of a reference table of 1 million rows by their primary key.
# Expected: it takes under 2 s, as before the move. Actual: each new shard scans the table once for each row, under the lock of all reference writes.
# WITHOUT_TRIGGER=1 runs the update in phase streaming.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table prices <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, note text, PRIMARY KEY (customer_id, tenant_id));
    CREATE TABLE prices (id bigint, amount integer);
    INSERT INTO prices SELECT generate_series(1, 1000000), 1;
    ALTER TABLE prices ADD PRIMARY KEY (id)"
seq -f '%.0f,1,note' 50000 >"$work_directory/rows.csv"
run_sql "\\copy orders FROM $work_directory/rows.csv CSV"
expected_phase=streaming
[[ ${WITHOUT_TRIGGER:-} ]] || { expected_phase=copying; run_pgrekey reshard throttle --max-rate 10kB; }
run_refusable_pgrekey reshard start --key tenant_id --shards 1
wait_until 40 is_move_status ".phase == \"$expected_phase\"" || fail_setup "the move does not reach phase $expected_phase"
start_time=$(date +%s%3N)
run_sql "UPDATE prices SET amount = 2 WHERE id <= 40"
duration=$(($(date +%s%3N) - start_time))
((duration < 2000)) || report_fault "the update to take under 2000 ms" "$duration ms"
