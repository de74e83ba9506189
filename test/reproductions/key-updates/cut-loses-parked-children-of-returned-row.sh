#!/usr/bin/env bash
# Trigger: items refer to orders by a deferred foreign key without the new key (--assume-colocated). Between cuts, one transaction deletes an order,
# inserts it for a tenant of the other layout, and then restores it in the same way. It does not change the order's 5,000 items. A cutover follows.
# Expected: 5,000 items. Actual: most are lost, because the writer has parked their follower rows, and the cut does not wait for the sweep.
# WITHOUT_TRIGGER=1 keeps the tenant of the order.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/parkeditems.bash"
start_move_with_items 10
park_items
assert_sql "before the cutover the item count" 5000 "SELECT count(*) FROM items"
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
assert_sql "after retire the item count" 5000 "SELECT count(*) FROM items"
