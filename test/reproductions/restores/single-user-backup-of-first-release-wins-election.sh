#!/usr/bin/env bash
# Trigger: the primary's data is restored from a file copy that release 0.1.0 ran last. postgres --single writes to it, and all hosts start
# with this release, which has acknowledged a row since the copy. Needs $PGREKEY_RELEASED. WITHOUT_TRIGGER=1 omits postgres --single.
# Expected: the standbys, which have the acknowledged row, win the election. Actual: the longer WAL wins, and the row is lost.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
[[ -x ${PGREKEY_RELEASED:-} ]] || fail_setup "PGREKEY_RELEASED must name the binary of release 0.1.0"
has_no_postmaster() { [[ ! $(list_postmaster_pids) ]]; }
stop_hosts() { stop_nodes host0 host1 host2; kill_postmasters; wait_until 10 has_no_postmaster || fail_setup "the instances did not stop"; }
PGREKEY=$PGREKEY_RELEASED start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
directory=$(PGREKEY=$PGREKEY_RELEASED get_replica_field primary data_directory) primary_dsn=$(PGREKEY=$PGREKEY_RELEASED get_replica_field primary dsn)
mapfile -t directories < <(PGREKEY=$PGREKEY_RELEASED get_cluster_status '.shards[0].replicas[].data_directory')
database=${primary_dsn##*/} database=${database%%\?*}
run_sql "INSERT INTO invoices VALUES (1)"
copy_primary() { cp -a "$directory" "$work_directory/old_copy"; rm "$work_directory/old_copy/postmaster.pid"; }
[[ ${COPIES_AFTER_UPGRADE:-} ]] || copy_primary
stop_nodes router0 controller0 controller1 controller2 host0 host1 host2
start_all_nodes
wait_until_cluster_ready
if [[ ${COPIES_AFTER_UPGRADE:-} ]]; then
    wait_until 30 try_sql "SELECT FROM invoices" || fail_setup "SELECT after the upgrade: $result"
    copy_primary
fi
wait_until 30 try_sql "INSERT INTO invoices VALUES (2) ON CONFLICT DO NOTHING" || fail_setup "INSERT after the upgrade: $result"
stop_hosts
for path in "${directories[@]}"; do touch "$path/PG_VERSION"; done # A reboot changes each disk ID.
chmod o+x "$nodes_directory" "$nodes_directory"/host? "$nodes_directory"/host?/shards # postgres runs as the owner of the data.
rm -r "$directory"; mv "$work_directory/old_copy" "$directory"
[[ ${WITHOUT_TRIGGER:-} ]] || run_server_program postgres --single -D "$directory" "$database" &>"$work_directory/single.log" \
    <<<$'SET synchronous_commit = local\nCREATE TABLE checked AS SELECT generate_series(1, 300000)'
start_nodes host0 host1 host2
wait_until 40 is_cluster_status '.shards[0] | (.is_electing | not) and any(.replicas[]; .role == "primary" and .is_ready)' ||
    report_fault "a primary within 40 s" "none"
dsn=$(get_replica_field primary dsn) assert_sql "row count on the primary" 2 "SELECT count(*) FROM invoices"
