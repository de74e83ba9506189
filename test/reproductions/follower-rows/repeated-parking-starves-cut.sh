#!/usr/bin/env bash
# Trigger: once a second, a transaction moves an order with 5,000 items to the other layout and back.
# Expected: the cutover finishes. Actual: every attempt finds parked rows until the writer stops. WITHOUT_TRIGGER=1 keeps the tenant.
# shellcheck disable=SC2154 # lib.sh assigns result and work_directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/parkeditems.bash"
start_move_with_items 10
other_tenant=10; [[ ! ${WITHOUT_TRIGGER:-} ]] || other_tenant=7
until [[ -e $work_directory/stop ]]; do
    try_sql BEGIN "DELETE FROM orders WHERE id = 1 AND tenant_id = 7" "INSERT INTO orders VALUES (1, 1, $other_tenant)" \
        "DELETE FROM orders WHERE id = 1 AND tenant_id = $other_tenant" "INSERT INTO orders VALUES (1, 1, 7)" COMMIT || echo "$result"
    sleep "${INTERVAL_SECONDS:-1}"
done &
sleep 0.7
first_error=''
timeout_seconds=25 try_pgrekey reshard cutover --tenant 7 || first_error=$result
touch "$work_directory/stop"; stop_time=$SECONDS
assert_pgrekey reshard cutover --tenant 7
echo "the cutover finished $((SECONDS - stop_time)) s after the writer stopped"
assert_sql "the item count" 5000 "SELECT count(*) FROM items"
[[ ! $first_error ]] || report_fault "the cutover to finish under load" "$first_error"
