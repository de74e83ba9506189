#!/usr/bin/env bash
# Trigger: the last of 4 new shards, which owns no range, is suspended, and rows of new customers are inserted before and after a cutover.
# Expected: the other shards' ranges move, writes to them succeed, and every lookup finds its row, also after the shard has returned.
# Actual: every cut waits for that shard's part of the lookup index, and the status gives no reason. WITHOUT_TRIGGER=1 suspends no shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/absentshard.bash"
start_customer_move
run_pgrekey reshard verify

[[ ${WITHOUT_TRIGGER:-} ]] || suspend_new_shard -1
insert_customers 501 600
timeout_seconds=40 assert_pgrekey reshard cutover --percent 50
insert_customers 601 700
assert_lookups 700

resume_processes
assert_pgrekey reshard cutover
assert_lookups 700
assert_pgrekey reshard retire --yes
assert_lookups 700
