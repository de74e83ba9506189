#!/usr/bin/env bash
# Trigger: release 0.1.0 has moved a tenth of the ranges, and the cluster is upgraded. A new shard that owns no range
# stops answering, and the operator runs `rollback`. A range needs only its own new shard to move back (guarantees.md 5).
# Expected: the rollback finishes. Actual: it waits for that shard. WITHOUT_TRIGGER=1 stops no shard. Needs $PGREKEY_RELEASED.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster --shards 1 <<'SQL'
CREATE TABLE tickets (customer_id bigint, tenant_id bigint, title text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO tickets SELECT n, n, 'title' FROM generate_series(1, 200) n;
SQL
start_move --shards 2
run_pgrekey reshard cutover --percent 10
upgrade_cluster
find_unused_primary() {
    postmaster_pid=$(get_cluster_status '[.shards[] | select(.layout == "target")][1].replicas[0].pid // 0')
    ((postmaster_pid > 1))
}
wait_until 10 find_unused_primary || fail_setup "the second new shard has no primary"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    for pid in "$postmaster_pid" $(pgrep -P "$postmaster_pid"); do suspend_process "$pid" || true; done
fi
timeout_seconds=35 assert_pgrekey reshard rollback
