#!/usr/bin/env bash
# Trigger: the controllers lose their disks, and an attached shard with a part of a lookup index is restored from a base backup,
# which keeps its timeline. `cluster attach` then restores the map. In the control the controllers keep their disks.
# Promise: a restored or restarted attached primary serves only after its repair, which rebuilds its lookup entries.
# Expected: every row that the intact shard stores is found by its customer_id. Actual: those reads return no row, without an error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/standbys.bash"
. "$(dirname "$0")/../support/lookuprestore.bash"
timeout_seconds=120
start_server 0; start_server 1; start_server 2
insert_rows_after_backup
run_pgrekey cluster down
if has_trigger; then rm -r "$PGREKEY_DATA_DIR"/nodes/controller*; fi
restore_backup
start_stopped_server 1
assert_pgrekey cluster attach "${attach_flags[@]}" --shard "${mover_dsns[1]}" --shard "${mover_dsns[2]}"
assert_rows_found
