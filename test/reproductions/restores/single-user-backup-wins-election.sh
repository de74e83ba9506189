#!/usr/bin/env bash
# Trigger: every host loses power. The primary's data is restored from an older file copy, postgres --single writes to it, and all hosts start.
# IS_WAL_RESET=1 runs pg_resetwal on the primary's own data instead. WITHOUT_TRIGGER=1 runs neither program.
# Expected: the standbys, which have the acknowledged row, win the election.
# Actual: the longer WAL wins and the row is lost. After pg_resetwal, the replica never votes, so the shard has no primary.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
directory=$(get_replica_field primary data_directory) primary_dsn=$(get_replica_field primary dsn)
database=${primary_dsn##*/} database=${database%%\?*}
mapfile -t directories < <(get_cluster_status '.shards[0].replicas[].data_directory')
run_sql "INSERT INTO invoices VALUES (1)"
cp -a "$directory" "$work_directory/old_copy"
rm "$work_directory/old_copy/postmaster.pid"
run_sql "INSERT INTO invoices VALUES (2)"
stop_nodes host0 host1 host2
kill_postmasters
has_no_postmaster() { [[ ! $(list_postmaster_pids) ]]; }
wait_until 10 has_no_postmaster || fail_setup "the instances did not stop"
for path in "${directories[@]}"; do touch "$path/PG_VERSION"; done # A reboot changes each disk ID.
chmod o+x "$nodes_directory" "$nodes_directory"/host? "$nodes_directory"/host?/shards # The programs run as the owner of the data.
if [[ ${IS_WAL_RESET:-} ]]; then
    [[ ${WITHOUT_TRIGGER:-} ]] || run_server_program pg_resetwal -f "$directory" >/dev/null
else
    rm -r "$directory"; mv "$work_directory/old_copy" "$directory"
    [[ ${WITHOUT_TRIGGER:-} ]] || run_server_program postgres --single -D "$directory" "$database" &>"$work_directory/single.log" \
        <<<$'SET synchronous_commit = local\nCREATE TABLE checked AS SELECT generate_series(1, 100000)'
fi
start_nodes host0 host1 host2
timeout_seconds=12 wait_until 40 try_sql "SELECT count(*) FROM invoices" || report_fault "a primary within 40 s" "$result"
assert_equal "row count" 2 "$result"
wait_until 40 is_cluster_ready || report_fault "a rebuilt replica" "$(get_cluster_status '[.shards[].replicas[].error | values] | join("; ")')"
