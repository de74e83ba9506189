#!/usr/bin/env bash
# Trigger: `retire` finishes. The attached new shard then fails over to an asynchronous standby that lacks the retirement's commits.
# The application wrote nothing meanwhile, so the standby has every row. In the control it has those commits too.
# Expected: the shard serves, keeps nothing of the move, and can be moved again.
# Actual: it keeps the range fence and the publication of the finished move.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=48MB; start_standby 2 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id)); INSERT INTO invoices VALUES (1, 1, 100)"
run_move --target "$(format_shard_dsn 1 2)" "${attach_flags[@]}"
stop_standby() {
    dsn=${admin_dsns[1]} run_sql "SELECT pg_current_wal_flush_lsn()"
    dsn=${admin_dsns[2]} wait_until 20 is_sql_true "SELECT pg_last_wal_replay_lsn() >= '$result'" || fail_setup "server 2 lags"
    stop_server 2 fast
}
[[ ${WITHOUT_TRIGGER:-} ]] || stop_standby
assert_pgrekey reshard retire --yes
[[ ! ${WITHOUT_TRIGGER:-} ]] || stop_standby
stop_server 1 immediate; start_stopped_server 2; sleep 1.1
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
dsn=${admin_dsns[2]} wait_until 20 is_sql_true "SELECT range_layout_id IS NULL AND NOT EXISTS (TABLE pg_publication) FROM pgrekey.shard_state" ||
    report_fault "no range fence and no publication on the promoted server" "$result"
assert_pgrekey cluster detach
assert_pgrekey reshard start --wait --key customer_id --shards 1; assert_pgrekey reshard cutover
assert_sql total 100 "SELECT total FROM invoices WHERE customer_id = 1"
