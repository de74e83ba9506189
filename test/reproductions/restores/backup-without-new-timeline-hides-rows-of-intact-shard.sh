#!/usr/bin/env bash
# Trigger: an attached shard with lookup entries starts from a base backup without recovery.signal, so it keeps its timeline.
# WITHOUT_TRIGGER=1 only crashes and restarts it.
# Expected: every row that the intact shard stores is found by its customer_id. Actual: those reads return no row.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
. "$(dirname "$0")/../support/lookuprestore.bash"
start_server 0; start_server 1; start_server 2
insert_rows_after_backup
dsn=${admin_dsns[1]} run_sql "SELECT pg_switch_wal()" CHECKPOINT
for _ in 1 2; do # The second probe shows that the leader has read the answer to the first.
    dsn=${admin_dsns[1]} run_sql "SELECT now()"
    dsn=${admin_dsns[1]} wait_until 30 is_sql_true "SELECT max(query_start) > '$result' FROM pg_stat_activity WHERE application_name = 'pgrekey_probe'" ||
        fail_setup "the leader does not probe server 1"
done
if [[ ${WITHOUT_TRIGGER:-} ]]; then stop_server 1 immediate; else restore_backup; fi
start_stopped_server 1
assert_rows_found
