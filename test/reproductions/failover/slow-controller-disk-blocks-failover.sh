#!/usr/bin/env bash
# Needs strace with the right to attach, and about 190 s, because etcd first compacts after 2 minutes.
# Trigger: each fdatasync of one controller takes 0.27 s, which does no harm while the other two run. Then the leader and a primary crash.
# Expected: the two remaining controllers are a majority, so the shard takes a write within 40 s.
# Actual: the shard has no primary for as long as that disk is slow. The new leader decides nothing until it has stored
# the watermarks, and each such write fails with "the outcome of a write ... is unknown: ... revision has been compacted".
# WITHOUT_TRIGGER=1 has the same slow disk and the same crashes before the first compaction.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
. "$(dirname "$0")/../support/common.bash"
hash strace || fail_setup "the script needs strace"
start_deployment <<<"CREATE TABLE orders (customer_id bigint)"
# After this restart, the first compaction removes revisions of the watermarks. Without it, the second one does, after 4 minutes.
sleep 2
stop_nodes controller{0,1,2}
start_nodes controller{0,1,2}
wait_until_cluster_ready
if has_trigger; then sleep 126; else sleep 10; fi

leader=$(get_cluster_status 'first(.controllers[] | select(.is_leader).name)')
slow_controller=$(get_cluster_status 'first(.controllers[] | select(.is_leader | not).name)')
postmaster_pid=$(get_replica_field primary pid)
((postmaster_pid > 1)) || fail_setup "invalid postmaster_pid $postmaster_pid"
strace -f -qq -o "$work_directory/syncs.txt" -e trace=fdatasync -e inject=fdatasync:delay_exit=270000 -p "${node_pids[$slow_controller]}" 2>/dev/null &
wait_until 10 grep -qs DELAYED "$work_directory/syncs.txt" || fail_setup "strace cannot delay the syncs of $slow_controller"
run_sql "INSERT INTO orders VALUES (1)"

{ kill -KILL "${node_pids[$leader]}" "$postmaster_pid" $(pgrep -P "$postmaster_pid"); wait "${node_pids[$leader]}"; } 2>/dev/null || true
unset "node_pids[$leader]"
start_seconds=$SECONDS
timeout_seconds=12 wait_until 40 try_sql "INSERT INTO orders VALUES (2)" || report_fault "a write within 40 s of the crashes" \
    "none in $((SECONDS - start_seconds)) s, and $(cat "$work_directory"/controller?.log | grep -c 'cannot store the watermarks') failed writes of the watermarks: $result"
echo "a write after $((SECONDS - start_seconds)) s"
