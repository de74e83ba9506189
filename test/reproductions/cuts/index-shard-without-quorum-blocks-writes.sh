#!/usr/bin/env bash
# Trigger: between cuts, both standbys of a new shard that owns no range stop, while its primary still answers.
# Expected: inserts of new customers on the other new shard succeed after about 5 s. Actual: they wait or fail until a standby returns.
# WITHOUT_TRIGGER=1 also stops the primary.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
start_cluster --shards 1 --replicas 3 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id FROM generate_series(1, 200) AS id;
SQL
start_move --shards=2
run_pgrekey reshard cutover --percent 25
find_tenant shard2_000

role_filter='select(.role != "primary")'
[[ ! ${WITHOUT_TRIGGER:-} ]] || role_filter=.
suspend_replicas() {
    local pid
    for pid in $(get_cluster_status ".shards[] | select(.name == \"shard2_001\").replicas[] | $role_filter | .pid // empty"); do
        ((pid <= 1)) || suspend_server "$pid" 2>/dev/null || true
    done
}
suspend_replicas
sleep 8
timeout_seconds=8 assert_sql "an insert 8 s after the fault" "" "INSERT INTO invoices SELECT id, $tenant_id FROM generate_series(1001, 1040) AS id"
