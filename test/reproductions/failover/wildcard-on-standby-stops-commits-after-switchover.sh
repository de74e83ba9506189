#!/usr/bin/env bash
# Trigger: the primary of an attached shard names its standbys, and the standbys have synchronous_standby_names = '*'. `attach` and `start`
# accept that without a warning. The shard switches over during the move. The control names the standbys everywhere.
# Promise: attach.md#failover, condition 1, which "pgrekey checks". Expected: a refusal, or writes after the switchover.
# Actual: the move's own walsender becomes the synchronous standby and confirms no commit, so every write hangs beside two healthy standbys.
# It is intermittent, because that walsender must get a lower index than those of the standbys.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2)" 0 1 2
[[ ${WITHOUT_TRIGGER:-} ]] || set_synchronous_standbys "*" 1 2
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
start_move --shards 1
switch_over 0 1
configure_standby 2 1; dsn=${admin_dsns[2]} run_sql "SELECT pg_reload_conf()"
sleep 8
timeout_seconds=15 try_sql "INSERT INTO invoices VALUES (1, 1)" && exit
dsn=${admin_dsns[1]} run_sql "SELECT application_name, sync_state FROM pg_stat_replication"
report_fault "an acknowledged write" "none within 15 s, with the standbys $result"
