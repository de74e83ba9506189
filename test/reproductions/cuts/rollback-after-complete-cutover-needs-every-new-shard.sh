#!/usr/bin/env bash
# Trigger: after a complete cutover with a lookup index, the second of two new shards stops answering.
# Expected: `rollback` moves the ranges of the first new shard back. Actual: no range moves until the second returns.
# WITHOUT_TRIGGER=1 cuts over only 95%, and suspends the same shard.
# shellcheck disable=SC2154 # lib.sh assigns mover_dsns and attach_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
for index in 0 1 2; do start_server $index; done
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id FROM generate_series(1, 200) AS id;
SQL
start_move --target "${mover_dsns[1]}" --target "${mover_dsns[2]}" "${attach_flags[@]}"
run_pgrekey reshard cutover --percent "$([[ ${WITHOUT_TRIGGER:-} ]] && echo 95 || echo 100)"
moved_count=$(get_move_status .moved_range_count)

suspend_server "$(head -n 1 "$work_directory/server2/data/postmaster.pid")"
"$PGREKEY" reshard rollback &>/dev/null &
wait_until 45 is_move_status ".moved_range_count < $moved_count" ||
    report_fault "fewer than $moved_count moved ranges after 45 s" "$(get_move_status '"\(.moved_range_count), blocked by: \(.blocked_reason)"')"
