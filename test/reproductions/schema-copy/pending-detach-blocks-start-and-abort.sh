#!/usr/bin/env bash
# Trigger: before the plan, a DETACH PARTITION CONCURRENTLY on an attached shard exceeded its lock_timeout, so the detach is pending.
# Expected: the plan refuses the partition, or the move starts. In any case `reshard abort` finishes.
# Actual: the plan accepts, and both `start` and `abort` repeat "cannot alter partition ... with an incomplete detach" (55000) without end.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE events (customer_id bigint, tenant_id bigint, year integer, PRIMARY KEY (customer_id, tenant_id, year))
        PARTITION BY RANGE (year);
    CREATE TABLE events_2019 PARTITION OF events FOR VALUES FROM (2019) TO (2020);
    CREATE TABLE events_2026 PARTITION OF events FOR VALUES FROM (2026) TO (2027)"
run_sql "INSERT INTO events VALUES (1, 1, 2019), (1, 1, 2026)"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    open_client report "${admin_dsns[0]}"
    query_client report "BEGIN; SELECT count(*) FROM events"
    dsn=${admin_dsns[0]} try_sql "SET lock_timeout = '300ms'" "ALTER TABLE events DETACH PARTITION events_2019 CONCURRENTLY" || true
    [[ $result == 'ERROR 55P03'* ]] || fail_setup "expected 55P03 from the detach, got $result"
    query_client report COMMIT
fi
run_refusable_pgrekey reshard start --key tenant_id --shards 1
is_started=true
wait_until 30 is_move_status '.phase == "streaming"' || is_started=false
timeout_seconds=30 assert_pgrekey reshard abort
assert_equal "a started move" true "$is_started"
