#!/usr/bin/env bash
# Trigger: the primary of an attached shard shuts down cleanly, the leader probes its standby, and the primary starts again.
# Expected: the shard serves without a repair.
# Actual: the standby's WAL ends after the start of the shutdown checkpoint, so the leader records a restore.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)"
start_standby 1 0
set_synchronous_standbys server1 0
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
wait_for_probes 0; wait_for_probes 1
stop_server 0 fast
wait_for_probes 1
start_stopped_server 0
timeout_seconds=5 wait_until 30 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer after the restart" "$result"
assert_equal "the row count" 1 "$result"
wait_for_probes 0
result=$(grep -rhs --include='*.log' 'has lost flushed WAL' "$PGREKEY_DATA_DIR") || true
[[ ! $result ]] || report_fault "no recorded restore" "$result"
