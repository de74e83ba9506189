#!/usr/bin/env bash
# Trigger: `--source-shards` replaces one shard. While it streams, the server of the other shard stops answering.
# Expected: the cutover finishes, because partial-moves.md needs that shard only when the move starts and ends.
# Actual: the cutover waits for that shard, to check its schema.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices SELECT generate_series(1, 100)"
run_pgrekey reshard start --wait --source-shards shard1_000 --shards 1 \
    --hosts "$(get_cluster_status '.shards[] | select(.name == "shard1_000").replicas[0].host')"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    read -r agent_pid postmaster_pid < <(get_cluster_status '(.shards[] | select(.name == "shard1_001").replicas[0]) as $replica
        | "\(.agents[] | select(.name == $replica.host).pid) \($replica.pid)"')
    for pid in "$agent_pid" "$postmaster_pid" $(pgrep -P "$postmaster_pid"); do suspend_process "$pid" || true; done
fi
timeout_seconds=25 assert_pgrekey reshard cutover
