#!/usr/bin/env bash
# Trigger: all servers crash and lose their disk IDs, as in a power loss: once before a move, and once between its cuts.
# Expected: the shards are repaired and healthy without a command, the lookup index is rebuilt, and the move finishes with every row.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
. "$(dirname "$0")/../support/snapshots.bash"
is_healthy() { [[ $(get_cluster_status '[.health.shards[].state] | unique | join(",")') == healthy ]]; }
reboot_hosts() {
    local directory
    mapfile -t agent_pids < <(get_cluster_status '.agents[].pid')
    mapfile -t data_directories < <(get_cluster_status '.shards[].replicas[].data_directory')
    stop_replicas immediate
    for directory in "${data_directories[@]}"; do touch "$directory/PG_VERSION"; done
    resume_processes
    run_pgrekey cluster down; run_pgrekey cluster up
    timeout_seconds=5 wait_until 60 try_sql "SELECT count(*) FROM invoices, currencies" || report_fault "an answer" "$result"
    assert_equal "the row count" 100 "$result"
    wait_until 60 is_healthy || report_fault "healthy shards" "$(get_cluster_status '.health.shards')"
}
start_cluster --replicas 3 --reference-table currencies <<<"CREATE TABLE currencies (code text PRIMARY KEY);
    CREATE TABLE invoices (id bigserial, customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices (customer_id, tenant_id) VALUES $(printf '(%s, %s), ' {1..99}{,})(0, 0)" "INSERT INTO currencies VALUES ('EUR')"
reboot_hosts
has_logged 'after an unproven restart' || report_fault "a repair" "none"
start_move --shards 2
assert_pgrekey reshard cutover --percent 50
reboot_hosts
wait_until 30 has_logged 'rebuilt the lookup entries' || report_fault "a rebuild of the index" "none"
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
for customer_id in {1..10}; do
    run_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id"
    assert_equal "the row count of customer $customer_id" 1 "$result"
done
