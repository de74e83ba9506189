#!/usr/bin/env bash
# Trigger: after half of a cutover, a new shard that owns no range is suspended. An open transaction and new ones insert rows of new customers.
# Expected: the writes succeed, and every lookup finds its row through a rollback, a second cutover and an abort. Actual: the writes fail after 10 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/absentshard.bash"
start_customer_move
assert_pgrekey reshard cutover --percent 50
open_client writer "$dsn"
query_client writer "BEGIN; $(format_customer_insert 501 550)"

suspend_new_shard -1
send_query writer COMMIT
insert_customers 551 600
read_result writer
assert_equal "the result of COMMIT" "" "$result"
assert_lookups 600

assert_pgrekey reshard rollback
insert_customers 601 650
assert_pgrekey reshard cutover --percent 50
assert_lookups 650
assert_pgrekey reshard abort
assert_lookups 650
