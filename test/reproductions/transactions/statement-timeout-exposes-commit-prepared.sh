#!/usr/bin/env bash
# Trigger: a role gets a default statement_timeout after a client has connected, and the router's pooled connections are then replaced
# (here by a switchover). The standbys of one shard stall during the client's two-phase commit, and that shard's primary then fails.
# The timeout cancels COMMIT PREPARED's wait for the standbys, which exposes the commit. Nobody signals a backend.
# Expected: no read returns the old balance after a read of the new one. Actual: the reads return 1, 0 and 1.
# WITHOUT_TRIGGER=1 sets the default before the client connects.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --replicas 3 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)"
are_replicas_ready() { [[ $(get_cluster_status '[.shards[].replicas[].is_ready] | all') == true ]]; }
set_default_timeout() {
    local shard
    run_on_layout current "ALTER ROLE app SET statement_timeout = '100ms'"
    for shard in $(get_cluster_status '.shards[].name'); do run_pgrekey cluster switchover --shard "$shard"; done
    sleep 11 # The router caches a role's defaults for 10 s.
    wait_until 30 are_replicas_ready || fail_setup "the replicas are not ready"
}
has_trigger || set_default_timeout
for client in writer reader; do open_client $client "$dsn"; query_client $client "SELECT 1"; done
if has_trigger; then set_default_timeout; fi
for primary_dsn in $(get_primary_dsns current); do
    dsn=$primary_dsn run_sql "SELECT customer_id FROM accounts"; customer_id=$result
    dsn=$primary_dsn run_sql "SELECT pid FROM pg_stat_replication"; sender_pids[customer_id]=$result primary_dsns[customer_id]=$primary_dsn
done
read -r agent_pid postmaster_pid < <(get_cluster_status "(.shards[].replicas[] | select(.dsn == \"${primary_dsns[2]}\")) as \$primary
    | \"\(.agents[] | select(.name == \$primary.host).pid) \(\$primary.pid)\"")
((agent_pid > 1 && postmaster_pid > 1)) || fail_setup "invalid agent_pid $agent_pid or postmaster_pid $postmaster_pid"
read_balance() { send_query reader "SELECT balance FROM accounts WHERE customer_id = 2"; read_result reader; }

query_client writer "BEGIN; UPDATE accounts SET balance = 1 WHERE customer_id = 1; UPDATE accounts SET balance = 1 WHERE customer_id = 2"
read_balance # Opens a second pooled connection.
# The coordinator's standbys pause briefly, which places the other shard's stall between its PREPARE and its COMMIT PREPARED.
for pid in ${sender_pids[1]}; do suspend_process "$pid"; done
send_query writer "COMMIT"
sleep 0.1
for pid in ${sender_pids[2]}; do suspend_process "$pid"; done
kill -CONT ${sender_pids[1]}
sleep 0.2
read_balance; balances=("$result")
suspend_process "$agent_pid"
kill -KILL "$postmaster_pid" $(pgrep -P "$postmaster_pid") 2>/dev/null || true
for ((deadline = SECONDS + 6; SECONDS < deadline; )); do read_balance; [[ $result == *ERROR* ]] || balances+=("$result"); done
history=$(printf '%s\n' "${balances[@]}" | uniq | paste -sd ' ')
[[ $history != *'1 0'* ]] || report_fault "no balance 0 after a read of balance 1" "the balances $history"
