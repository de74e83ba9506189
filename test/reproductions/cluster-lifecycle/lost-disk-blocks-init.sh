#!/usr/bin/env bash
# Trigger: during `cluster init`, the host of the first primary loses its disk before the standbys have their copies, and restarts empty.
# Expected: `cluster init` finishes. Actual: the shard never gets a primary. WITHOUT_TRIGGER=1 keeps the disk.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
echo "CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)" >"$work_directory/schema.sql"
write_configuration
start_all_nodes
timeout 45 "$PGREKEY" cluster init --shards 1 --key customer_id --schema "$work_directory/schema.sql" &>"$work_directory/init.log" &
init_pid=$!
shopt -s nullglob
# A standby's directory appears when its base backup begins.
has_begun_standby() {
    local directories=("$nodes_directory"/host?/shards/shard*)
    pid_files=("$nodes_directory"/host?/shards/*/data/postmaster.pid)
    ((${#directories[@]} > 1 && ${#pid_files[@]} > 0))
}
deadline=$((SECONDS + 30))
until has_begun_standby; do ((SECONDS < deadline)) || fail_setup "no standby was begun"; done
read -r primary_pid <"${pid_files[0]}"
host_directory=${pid_files[0]%/shards/*} host=${host_directory##*/}
kill -STOP "${node_pids[$host]}" "$primary_pid"
{ kill -KILL $(<"/proc/$primary_pid/task/$primary_pid/children") "$primary_pid" "${node_pids[$host]}"; wait "${node_pids[$host]}"; } &>/dev/null || true
[[ ${WITHOUT_TRIGGER:-} ]] || mv "$host_directory" "$work_directory/lost_disk"
start_node "$host"
wait "$init_pid" || report_fault "cluster init to finish within 45 s" "$(tail -n 1 "$work_directory/init.log")"
dsn=$(get_cluster_status '.routers[0].dsn')
wait_until 20 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer" "$result"
assert_equal "row count" 1 "$result"
