#!/usr/bin/env bash
# Trigger: a single replica is restored twice from an archive that ends before `reshard abort`, while the controllers keep running.
# Expected: it serves after each restore. Actual: it stays closed, because a restore starts no new term.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result, archive and backup.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
. "$(dirname "$0")/../support/restore.bash"
host_count=1
write_configuration "archive_mode: on" "archive_command: cp %p $archive/%f.tmp && mv $archive/%f.tmp $archive/%f"
start_deployment --replicas 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
data_directory=$(get_replica_field primary data_directory)
[[ $data_directory == "$work_directory"/* ]] || fail_setup "invalid data_directory $data_directory"
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_move --shards 1
take_base_backup shard1_000
archive_wal shard1_000
recover_backup
run_pgrekey reshard abort
for restore_number in 1 2; do
    stop_nodes host0
    kill -QUIT "$(head -n 1 "$data_directory/postmaster.pid")"
    wait_until 30 test ! -f "$data_directory/postmaster.pid" || fail_setup "the postmaster did not exit"
    rm -rf "$data_directory"; cp -a "$backup" "$data_directory"
    start_node host0
    timeout_seconds=10 wait_until 60 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer after restore $restore_number" "$result"
    assert_equal "row count" 1 "$result"
done
