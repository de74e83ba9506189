#!/usr/bin/env bash
# Needs root.
# Trigger: the host with the most of 6 primaries and the leading controller are cut off at the same instant, as with a failure domain.
# Expected: each shard takes a write within 3 s, in each of up to 5 rounds.
# Actual: 2.5 to 4 s, so only some runs fail. The next leader begins to probe the standbys up to 0.85 s after the fault, and then observes them for 1.5 s.
# WITHOUT_TRIGGER=1 cuts off the same host with a controller that does not lead.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
. "$(dirname "$0")/../support/common.bash"
customer_count=18
create_machines
start_deployment --shards 6 <<<"CREATE TABLE orders (customer_id bigint)"
run_on client "$python" "$(dirname "$0")/../support/customer_writers.py" "$dsn" 200 $customer_count >"$log_directory/writes.txt" 2>"$log_directory/writers.log" &
disown $!
measure_longest_outage() { # FAULT_TIME; prints the milliseconds until the last customer's first acknowledgment, and fails until each has one
    awk -v fault="$1" -v expected=$customer_count '$2 + 0 > fault + 0.5 && !($3 in first) { first[$3] = $2; count++; if ($2 + 0 > last) last = $2 + 0 }
        END { if (count < expected) exit 1; printf "%d\n", (last - fault) * 1000 }' "$log_directory/writes.txt"
}
is_cluster_healthy() { are_replicas_ready && [[ $(get_cluster_status 'all(.health.shards[]; .state == "healthy") and all(.controllers[]; .is_reachable)') == true ]]; }
outages=()
for _ in {1..5}; do
    wait_until 60 is_cluster_healthy || fail_setup "the cluster is not healthy"
    host=$(get_cluster_status '[.shards[].replicas[] | select(.role == "primary").host] | group_by(.) | max_by(length)[0]')
    controller=$(get_leader)
    has_trigger || controller=$(get_cluster_status 'first(.controllers[] | select(.is_leader | not).name)')
    sleep 6 # A controller that does not lead probes the standbys for 5 s after an earlier fault.
    run_on switch nft -f - <<<"add rule ip switch forward iifname { $host, $controller } drop; add rule ip switch forward oifname { $host, $controller } drop"
    fault_time=$EPOCHREALTIME
    log_event "cut off $host and $controller"
    sleep 3.5
    wait_until 30 measure_longest_outage "$fault_time" >/dev/null || report_fault "a write on each shard within 3000 ms" "none within 30 s"
    outages+=("$(measure_longest_outage "$fault_time")")
    ((outages[-1] <= 3000)) || report_fault "a write on each shard within 3000 ms" "outages of ${outages[*]} ms"
    heal_network
    sleep 2 # The healed agent reports its deposed primaries as ready until it sees the new terms.
done
echo "outages of ${outages[*]} ms"
