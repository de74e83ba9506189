#!/usr/bin/env bash
# Trigger: a synchronous attached shard with lookup entries loses all its servers. Its base backup is recovered with standby.signal
# and primary_conninfo, and is promoted. WITHOUT_TRIGGER=1 omits primary_conninfo.
# Expected: every row that the intact shard stores is found by its customer_id. Actual: those reads return no row.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
. "$(dirname "$0")/../support/lookuprestore.bash"
start_server 0; start_server 1 wal_keep_size=64MB; start_server 2; start_standby 3 1
set_synchronous_standbys server3 1; wait_for_synchronous_standby 1
mover_dsns[1]=$(format_shard_dsn 1 3)
insert_rows_after_backup
restore_backup; stop_server 3 immediate
configure_standby 1 3
echo "synchronous_standby_names = ''" >>"$(get_data_directory 1)/postgresql.auto.conf"
[[ ! ${WITHOUT_TRIGGER:-} ]] || echo "primary_conninfo = ''" >>"$(get_data_directory 1)/postgresql.auto.conf"
start_stopped_server 1
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[1]} wait_until 30 is_sql_true "SELECT pg_last_wal_receive_lsn() IS NOT NULL" || fail_setup "server 1 requests no WAL"
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
assert_rows_found
