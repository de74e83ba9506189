#!/usr/bin/env bash
# Trigger: a client runs one short migration after another, with pauses of 0.3 s, while the operator starts a move.
# Expected: the move starts. Actual: a migration outdates each of its plans, and the command fails after 20 s.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_migrations() {
    local index=0
    while "${psql_command[@]}" "$dsn" -c "ALTER TABLE invoices ADD note_$((++index)) text" &>/dev/null || true; do sleep 0.3; done
}
[[ ${WITHOUT_TRIGGER:-} ]] || run_migrations &
timeout_seconds=90 assert_pgrekey reshard start --key tenant_id --shards 1
