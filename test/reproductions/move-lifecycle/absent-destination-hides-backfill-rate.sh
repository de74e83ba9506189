#!/usr/bin/env bash
# Trigger: one of 4 new shards does not answer while the sources' readers restart during a throttled copy.
# Expected: while copied_bytes grows, the status has a backfill rate above 0 and a limit.
# Actual: the sources are "starting", the rate is 0, and there is no limit and no estimate until that shard answers.
# WITHOUT_TRIGGER=1 restarts the readers while every new shard answers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/absentshard.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, note text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id, repeat('x', 1000) FROM generate_series(1, 100000) AS id;
SQL
run_pgrekey reshard throttle --min-rate 1MB --max-rate 1MB
run_pgrekey reshard start --key tenant_id --shards 4
wait_until 45 is_move_status '.phase == "copying" and .copied_bytes > 0' || fail_setup "the copy did not begin"
if has_trigger; then suspend_new_shard -1; fi
run_on_layout current "SELECT count(pg_terminate_backend(active_pid)) FROM pg_replication_slots WHERE slot_type = 'logical'"
sleep 10
first_bytes=$(get_move_status .copied_bytes)
for _ in {1..8}; do
    sleep 1
    status=$(get_move_status '{phase, copied_bytes, backfill, eta_seconds, states: [.sources[] | select(.direction == "forward").state]} | tojson')
    [[ $(jq '.backfill.bytes_per_second > 0 and (.backfill.limits | length > 0)' <<<"$status") == false ]] || exit_with 0 "$status"
done
[[ $(jq ".phase == \"copying\" and .copied_bytes > $first_bytes + 2e6" <<<"$status") == true ]] || fail_setup "no copy since $first_bytes bytes: $status"
report_fault "a backfill rate above 0 while copied_bytes grew from $first_bytes" "$status"
