#!/usr/bin/env bash
# One of two standbys of an attached shard is down while the operator runs `reshard abort` and `cluster detach`, and then returns.
# Promise: `detach` removes pgrekey's objects from the shards.
# Expected: the standby has no slot of pgrekey, or `detach` fails or names the standby.
# Actual: `detach` reports success, and the slot pgrekey_spare stays for good. It retains all WAL of the standby.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 hot_standby_feedback=on wal_keep_size=48MB
dsn=${admin_dsns[0]} run_sql "SHOW server_version_num"
((result >= 160000)) || exit_with 0 "the standbys of version 15 get no spare slot"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1 2
wait_for_synchronous_standby 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
start_move --shards 1
dsn=${admin_dsns[2]} wait_until 20 is_sql_true "SELECT count(confirmed_flush_lsn) = 1 FROM pg_replication_slots" || fail_setup "no spare slot"
if has_trigger; then stop_server 2 fast; fi
run_pgrekey reshard abort
try_pgrekey cluster detach --yes || exit_with 0 "detach fails: $result"
[[ $result != *":$(get_port 2)"* ]] || exit_with 0 "detach names the standby: $result"
if has_trigger; then start_stopped_server 2; fi
dsn=${admin_dsns[2]} wait_until 8 is_sql_true "SELECT count(*) = 0 FROM pg_replication_slots" || true
dsn=${admin_dsns[2]} assert_sql "the slots of the standby after detach to be" none "SELECT coalesce(string_agg(slot_name, ' '), 'none') FROM pg_replication_slots"
