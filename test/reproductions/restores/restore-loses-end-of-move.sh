#!/usr/bin/env bash
# Trigger: a managed shard loses its disks within archive_timeout of `reshard abort`, or with RETIRES=1 of `reshard retire`.
# The operator restores it by operations.md#backups. WITHOUT_TRIGGER=1 archives the segment with the end of the move.
# Expected: only commits after the last archived segment are lost. Actual: the shard stays closed, or blocks the next move.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
start_cluster --shards 1 --replicas "${REPLICA_COUNT:-1}" "${archive_flags[@]}" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_move --shards 1
shard=shard1_000 end_command=(abort)
[[ -z ${RETIRES:-} ]] || shard=shard2_000 end_command=(retire --yes)
take_base_backup "$shard"
archive_wal "$shard"
run_pgrekey reshard "${end_command[@]}"
[[ -z ${WITHOUT_TRIGGER:-} ]] || archive_wal "$shard"
restore_shard "$shard"
timeout_seconds=10 wait_until 25 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer from the restored shard" "$result"
assert_equal "row count" 1 "$result"
assert_pgrekey reshard start --wait --key customer_id --shards 1
