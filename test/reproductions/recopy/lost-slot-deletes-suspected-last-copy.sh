#!/usr/bin/env bash
# Trigger: only a follower has a row, because of a replicated eviction of release 0.1.0. After the upgrade, `resync` is refused to protect
# such rows, and no verification has run yet. The owner then loses its slot. Needs $PGREKEY_RELEASED. WITHOUT_TRIGGER=1 keeps the slot.
# Expected: the last copy stays until the operator passes --discard-follower-rows. Actual: the automatic recopy deletes it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
lose_row_in_first_release() { # ROW_COUNT; afterwards all ranges have moved, and only the old shard has the tickets 'second'
    local row_count=$1 moved_tenant=1 moved_range unmoved_tenant
    use_first_release
    start_cluster --shards 1 <<'SQL'
CREATE TABLE tickets (customer_id bigint, number integer, tenant_id bigint NOT NULL, title text, PRIMARY KEY (customer_id, number));
INSERT INTO tickets SELECT 2, 100 + n, n, 'filler' FROM generate_series(1, 200) n;
SQL
    start_move --shards 1 --assume-unique all
    moved_range=$("$PGREKEY" reshard cutover --tenant $moved_tenant --dry-run --json | jq .span.first)
    for unmoved_tenant in {2..200}; do
        [[ $("$PGREKEY" reshard cutover --tenant "$unmoved_tenant" --dry-run --json | jq .span.first) == "$moved_range" ]] || break
    done
    run_sql "INSERT INTO tickets VALUES $(seq -s , -f "(1, %.0f, $moved_tenant, 'first')" "$row_count")"
    run_pgrekey reshard cutover --tenant $moved_tenant
    run_on_layout current "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active_pid IS NOT NULL AND NOT temporary"
    suspend_process "$result"
    run_sql "UPDATE tickets SET tenant_id = $unmoved_tenant, number = -number WHERE customer_id = 1 AND tenant_id = $moved_tenant"
    run_sql "INSERT INTO tickets VALUES $(seq -s , -f "(1, %.0f, $moved_tenant, 'second')" "$row_count")"
    run_pgrekey reshard rollback
    resume_processes
    run_pgrekey reshard cutover
    read_copy_counts
    [[ $result == "$row_count 0" ]] || fail_setup "expected the rows only on the old shard, got the counts $result"
}
read_copy_counts() { # $result has the number of tickets 'second' on the old and on the new shard
    local query="SELECT count(*) FROM tickets WHERE title = 'second'" old_count
    run_on_layout current "$query"; old_count=$result
    run_on_layout target "$query"; result="$old_count $result"
}
assert_copy_exists() { read_copy_counts; [[ $result == *1* ]] || report_fault "a copy of the acknowledged row $1" "none in either layout"; } # LABEL
lose_row_in_first_release 1
upgrade_cluster
try_pgrekey reshard resync && fail_setup "the resync was not refused"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    stream='.sources[] | select(.direction == "reverse")'
    generation=$(get_move_status "$stream.generation")
    drop_logical_slot "$(get_primary_dsns target)"
    # A timeout is no error, because the recopy may wait for a confirmation.
    wait_until 25 is_move_status "$stream | .generation > $generation and .state == \"streaming\"" || true
fi
assert_copy_exists "after the recopy"
