#!/usr/bin/env bash
# Trigger: a shard issues 300,000 sequence values while the controllers are suspended, and is restored without that WAL.
# Expected: its next value is a new one. Actual: it continues 100,000 calls above the leader's last reading, and repeats a value.
# WITHOUT_TRIGGER=1 issues 1,000 values.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
value_count=300000
[[ ! ${WITHOUT_TRIGGER:-} ]] || value_count=1000
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE SEQUENCE invoice_number; CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "SELECT nextval('invoice_number')"
take_base_backup shard1_000; archive_wal shard1_000
cluster_status=$("$PGREKEY" cluster status --json)
get_cluster_status() { jq -r "$1" <<<"$cluster_status"; } # JQ_FILTER; the command needs the controllers.
for pid in $(get_cluster_status '.controllers[].pid'); do suspend_process "$pid"; done
run_sql "SELECT nextval('invoice_number') FROM generate_series(1, $value_count)"
issued_values=" $result "
restore_without_later_wal shard1_000
timeout_seconds=5 wait_until 60 try_sql "SELECT nextval('invoice_number')" || fail_setup "nextval after the restore: $result"
[[ $issued_values != *" $result "* ]] || report_fault "a new sequence value" "$result again"
