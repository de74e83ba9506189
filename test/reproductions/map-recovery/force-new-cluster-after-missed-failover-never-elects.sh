#!/usr/bin/env bash
# Trigger: one controller is down during one switchover (or failover, or restart). Then the other two lose their disks, and the
# operator follows operations.md: --force-new-cluster on the remaining one, then a restart of the agents and the router.
# Expected: the shard serves its 2 rows. Actual: the stored last timeline is one behind the replicas', every promotion raises both,
# and so the election repeats forever. No command repairs it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
[[ ${WITHOUT_TRIGGER:-} ]] || stop_nodes controller2
run_pgrekey cluster switchover --shard shard1_000
run_sql "INSERT INTO invoices VALUES (2)"
sleep 1
continue_from_controller2
timeout_seconds=5 wait_until 45 try_sql "INSERT INTO invoices VALUES (3) ON CONFLICT DO NOTHING" ||
    report_fault "a write within 45 s" "$result; $(get_cluster_status '.shards[0] | "is_electing \(.is_electing) in term \(.term)"'); $(grep -h -o 'promote: .*' "$work_directory"/host?.log | tail -n 1)"
assert_sql "row count" 3 "SELECT count(*) FROM invoices"
