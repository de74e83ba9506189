#!/usr/bin/env bash
# Trigger: cluster A attaches two shards and is stopped. Cluster B takes them over with `cluster attach`, and moves half of the ranges.
# A is started again to remove it, and `cluster detach` runs there. A knows that its map is out of date. The control omits that command.
# Promise: "If a shard has seen a later map, commands are refused until you restore it"; guarantee 5.
# Expected: A's detach is refused, and B serves all 50 rows. Actual: it drops the schema pgrekey in the middle of B's move.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
first_directory=$work_directory/first
trap 'last_status=$?; PGREKEY_DATA_DIR=$first_directory "$PGREKEY" cluster down &>/dev/null; set +e; (exit $last_status); clean_up' EXIT
PGREKEY_DATA_DIR=$first_directory attach_servers 0 1 \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
PGREKEY_DATA_DIR=$first_directory run_pgrekey cluster down
attach_servers 0 1 </dev/null
start_move
run_pgrekey reshard cutover --percent 50
PGREKEY_DATA_DIR=$first_directory timeout_seconds=15 try_pgrekey cluster up || true
is_stale() { ! PGREKEY_DATA_DIR=$first_directory try_pgrekey reshard cleanup --yes && [[ $result == *"out of date"* ]]; }
wait_until 15 is_stale || fail_setup "cluster A does not report its stale map: $result"
[[ ${WITHOUT_TRIGGER:-} ]] || PGREKEY_DATA_DIR=$first_directory try_pgrekey cluster detach --yes || true
timeout_seconds=20 try_sql "SELECT count(*) FROM invoices" || true
row_count=$result
timeout_seconds=20 try_pgrekey reshard abort --skip-verification && result=finished
assert_equal "B's row count and abort to be" "50, finished" "$row_count, $result"
