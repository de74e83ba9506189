#!/usr/bin/env bash
# Trigger: all machines of a deployment lose their disks after `cluster backup`. The operator follows operations.md#restoring-the-cluster, one host at a time.
# Expected: the balances add up. Actual: each shard needed about seven commands, and recovered to another time.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
write_configuration "archive_mode: on" "archive_command: $archive_command"
start_deployment --shards 2 <<<"$account_schema"
create_accounts; start_transfers
assert_pgrekey cluster backup --directory "$repository"
stop_transfers
stop_nodes router0 host0 host1 host2 controller0 controller1 controller2
pids=$(list_postmaster_pids); kill_postmasters; for pid in $pids; do tail --pid "$pid" -s 0.05 -f /dev/null; done
rm -rf "$nodes_directory"/controller[012] "$nodes_directory"/host[012]
for host in host0 host1 host2 host0; do assert_pgrekey cluster restore "${restore_flags[@]}" --host "$host"; done
start_all_nodes
assert_pgrekey cluster restore
assert_consistent_accounts
