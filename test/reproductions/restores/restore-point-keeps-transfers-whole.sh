#!/usr/bin/env bash
# Trigger: base backups and restore points are taken under transfers on several shards and around a switchover. Then all disks are lost.
# Expected: the cluster restores to the named point, and the balances add up. Actual: each shard recovered to the end of its own archive.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --replicas 3 "${archive_flags[@]}" <<<"$account_schema"
create_accounts; start_transfers
try_pgrekey cluster restore-point --directory "$repository" || true
[[ $result == *"has no base backup"* ]] || report_fault "a refusal without a base backup" "$result"
assert_pgrekey cluster backup --directory "$repository"
run_pgrekey cluster switchover --shard shard1_000 --force
run_sql "INSERT INTO marks VALUES (1, 1)"
assert_pgrekey cluster restore-point --directory "$repository"; point=$result
run_sql "INSERT INTO marks VALUES (2, 2)"
assert_pgrekey cluster restore-point --directory "$repository"
kill "$pgbench_pid" || true # A forced switchover can have ended it.
try_pgrekey cluster restore "${restore_flags[@]}" || true
[[ $result == *"is not empty"* ]] || report_fault "a refusal to replace a running cluster" "$result"
run_pgrekey cluster down; rm -r "$PGREKEY_DATA_DIR/nodes"
try_pgrekey cluster restore --from "$repository" --restore-command false || true
[[ $result == *"check --restore-command"* ]] || report_fault "a failure without the archive" "$result"
restore_local_cluster --point "$point"
assert_consistent_accounts
assert_sql "the marks" 1 "SELECT customer_id FROM marks"
# The restored cluster can use the same base backup and archive.
run_sql "INSERT INTO marks VALUES (3, 3)"
assert_pgrekey cluster restore-point --directory "$repository"
restore_local_cluster
assert_consistent_accounts
assert_sql "the marks after the second restore" "1 3" "SELECT customer_id FROM marks ORDER BY 1"
