#!/usr/bin/env bash
# Trigger: an attached shard has a bigserial column. After `reshard verify`, the second of two new shards stops answering.
# Expected: `cutover --percent 25` moves ranges of the first new shard. Actual: no range moves until the second returns.
# WITHOUT_TRIGGER=1 uses a table without a sequence, and suspends the same shard.
# shellcheck disable=SC2154 # lib.sh assigns mover_dsns and attach_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
for index in 0 1 2; do start_server $index; done
id_type=bigserial
[[ ! ${WITHOUT_TRIGGER:-} ]] || id_type=bigint
attach_servers 0 <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id $id_type, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id FROM generate_series(1, 200) AS id;
SQL
start_move --target "${mover_dsns[1]}" --target "${mover_dsns[2]}" "${attach_flags[@]}"
run_pgrekey reshard verify

suspend_server "$(head -n 1 "$work_directory/server2/data/postmaster.pid")"
timeout_seconds=60 try_pgrekey reshard cutover --percent 25 ||
    report_fault "the cutover of 25% to finish" "$(get_move_status .moved_range_count) moved ranges and $result"
assert_sql "the row count" 200 "SELECT count(*) FROM invoices"
