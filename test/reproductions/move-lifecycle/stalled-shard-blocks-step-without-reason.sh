#!/usr/bin/env bash
# Trigger: every range has moved, a new shard is suspended, and the operator runs `rollback`, which needs that shard.
# Expected: blocked_reason names the shard, and the rollback finishes when it returns. Actual: the reason stays empty.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/absentshard.bash"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1), (2, 2)"
run_move
suspend_new_shard -1
"$PGREKEY" reshard rollback &>/dev/null &
wait_until 30 is_move_status "(.blocked_reason // \"\") | contains(\"waiting for shard $absent_shard\")" ||
    report_fault "a blocked_reason with shard $absent_shard" "$(get_move_status '"\"\(.blocked_reason)\""')"
resume_processes
assert_pgrekey reshard rollback
assert_equal "blocked_reason" "" "$(get_move_status '.blocked_reason // ""')"
