#!/usr/bin/env bash
# Trigger: a client listens through a router while an attached shard moves to another, is retired and is detached.
# Expected: the session receives a notification after each step. Actual: LISTEN is refused with 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_server 0; start_server 1
attach_servers 0 <<<"CREATE TABLE events (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
assert_listen listener "$dsn" changes
start_move --target "${mover_dsns[1]}" "${attach_flags[@]}"
for command in "reshard cutover" "reshard rollback" "reshard cutover --percent 100" "reshard retire --yes" "cluster detach"; do
    read -ra arguments <<<"$command"
    assert_pgrekey "${arguments[@]}"
    assert_sql_success NOTIFY "NOTIFY changes, '$command'"
    wait_until 10 has_notification "$command" listener || report_fault "a notification after $command" "none within 10 s"
done
