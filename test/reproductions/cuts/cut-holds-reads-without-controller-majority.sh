#!/usr/bin/env bash
# Trigger: two of three controllers stop while a cut is pending, so the leader closes the range and cannot record its decision.
# An open transaction delays the freeze only to make that moment easy to hit. WITHOUT_TRIGGER=1 stops one controller.
# Expected: a read of the range waits or is right, and is right once a majority is back (guarantees.md#assumptions).
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1)"
start_move --shards 1
mapfile -t controller_pids < <(get_cluster_status '.controllers[] | select(.is_leader | not).pid')
((${#controller_pids[@]} == 2)) || fail_setup "the count of following controllers is ${#controller_pids[@]}"
[[ ! ${WITHOUT_TRIGGER:-} ]] || unset 'controller_pids[1]'
open_client writer "$dsn"; open_client monitor "$(get_primary_dsns current)"
is_freeze_waiting() { query_client monitor "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND locktype = 'advisory'"; [[ $result == t ]]; }
query_client writer "BEGIN; INSERT INTO invoices VALUES (2, 1)"
timeout 40 "$PGREKEY" reshard cutover --tenant 1 &>/dev/null &
wait_until 20 is_freeze_waiting || true
for pid in "${controller_pids[@]}"; do suspend_process "$pid"; done
send_query writer ROLLBACK
sleep 0.5
count_sql="SELECT count(*) FROM invoices WHERE customer_id = 1 AND tenant_id = 1"
timeout_seconds=5 try_sql "$count_sql" || true
outage_result=$result
resume_processes
wait_until 60 try_sql "$count_sql" || true
assert_equal "row count after the outage" 1 "$result"
[[ $outage_result == 'psql exit status 124' && ! ${WITHOUT_TRIGGER:-} ]] || assert_equal "row count during the outage" 1 "$outage_result"
