#!/usr/bin/env bash
# Trigger: a shard is detached and attached again, as the manual advises for a change of the key function, and is then restored from a
# base backup of the first attachment. WITHOUT_TRIGGER=1 takes the backup after the second.
# Expected: it serves after its repair, or at least after `cluster detach` and `cluster attach`.
# Actual: every connection is refused for the earlier cluster ID, also that of `cluster detach`.
# shellcheck disable=SC2154 # lib.sh assigns the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
. "$(dirname "$0")/../support/lookuprestore.bash"
create_backup() { run_server_program pg_basebackup -N -c fast -d "${admin_dsns[1]}" -D "$work_directory/server1/backup"; }
start_server 1
attach_arguments=(cluster attach --key customer_id --function modulo "${attach_flags[@]}" --shard "${mover_dsns[1]}")
attach_servers 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices SELECT generate_series(1, 100)"
[[ ${WITHOUT_TRIGGER:-} ]] || create_backup
run_pgrekey cluster detach --yes
run_pgrekey "${attach_arguments[@]}"
[[ ! ${WITHOUT_TRIGGER:-} ]] || create_backup
restore_backup
start_stopped_server 1
if ! try_sql "SELECT count(*) FROM invoices"; then
    wait_until 30 try_pgrekey cluster detach --yes || report_fault "the shard to serve, or cluster detach to finish" "$result"
    assert_pgrekey "${attach_arguments[@]}"
    wait_until 30 try_sql "SELECT 1" || report_fault "a router that accepts sessions" "$result"
fi
assert_sql "the row count" 100 "SELECT count(*) FROM invoices"
