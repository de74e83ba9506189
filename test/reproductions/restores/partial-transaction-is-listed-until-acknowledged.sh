#!/usr/bin/env bash
# Trigger: a shard is restored without its part of a transfer. A lock on the other shard delays the repair.
# Expected: the restored shard serves nothing until its repair. The status then names the surviving part until `cluster acknowledge`.
# Actual: the shard serves at once, and the status is healthy.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result, backup and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
has_state() { [[ $(get_cluster_status '.health.shards[0].state') == "$1" ]]; } # STATE
start_cluster "${archive_flags[@]}" <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100)"
intact_dsn=$(get_shard_dsn shard1_001)
dsn=$(get_shard_dsn shard1_000) run_sql "SELECT customer_id FROM accounts"; restored_customer_id=$result
take_base_backup shard1_000
run_sql BEGIN "UPDATE accounts SET balance = 70 WHERE customer_id = 1" "UPDATE accounts SET balance = 130 WHERE customer_id = 2" COMMIT
dsn=$intact_dsn wait_until 10 is_sql_true "SELECT balance <> 100 FROM accounts" || fail_setup "the transfer did not commit"
# One commit in 16 summarizes the earlier tags, but never its own.
dsn=$intact_dsn run_sql "SELECT xmin FROM accounts"; transaction_id=$result

read -r agent_pid data_directory < <(get_cluster_status '.shards[0].replicas[0] as $replica
    | "\(.agents[] | select(.name == $replica.host).pid) \($replica.data_directory)"')
suspend_process "$agent_pid"
run_server_program pg_ctl stop -m immediate -D "$data_directory" >/dev/null
rm -rf "$data_directory"
[[ ${SKIPS_RECOVERY:-} ]] || recover_backup
mv "$backup" "$data_directory"
open_client locker "$intact_dsn"; query_client locker "BEGIN; LOCK pgrekey.commit_summary"
resume_processes
wait_until 30 has_state repairing || report_fault "the state repairing" "$(get_cluster_status '.health.shards[0].state')"
! timeout_seconds=1 try_sql "SELECT balance FROM accounts WHERE customer_id = $restored_customer_id" || report_fault "no answer before the repair" "$result"
query_client locker COMMIT

wait_until 30 has_state inconsistent || report_fault "the state inconsistent" "$(get_cluster_status '.health.shards[0]')"
assert_sql "the restored balance" 100 "SELECT balance FROM accounts WHERE customer_id = $restored_customer_id"
run_pgrekey cluster status
[[ $result == *"shard1_000 has left partial transactions with shard1_001 (xmin $transaction_id on shard1_001)"* ]] ||
    report_fault "transaction $transaction_id in the status" "$(tail -n 3 <<<"$result")"
assert_pgrekey cluster acknowledge --shard shard1_000
wait_until 30 has_state healthy || report_fault "the state healthy" "$(get_cluster_status '.health.shards[0]')"
assert_sql "the row count" 2 "SELECT count(*) FROM accounts"
! grep -rqs --include='*.log' 'has lost its part of a commit' "$PGREKEY_DATA_DIR" || report_fault "equal commit tags" "a residue in a fan-out"
