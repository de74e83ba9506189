#!/usr/bin/env bash
# Trigger: as in cut-loses-parked-children-of-returned-row.sh, but the writer parks the items on the old shard, and `reshard rollback` follows.
# Expected: 5,000 items. Actual: most are lost, because the cut does not wait for the sweep.
# WITHOUT_TRIGGER=1 keeps the tenant of the order.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/parkeditems.bash"
start_move_with_items 7
park_items
assert_pgrekey reshard rollback
assert_sql "after the rollback the item count" 5000 "SELECT count(*) FROM items"
