#!/usr/bin/env bash
# Trigger: the servers of two attached shards restart and get each other's address, as pods or DHCP clients can.
# Promise: guarantee 2, and "A swapped host address answered from another shard" is listed as fixed. The map has each shard's system identifier.
# Expected: an error, or customer 1's invoice. Actual: the read returns no row and the UPDATE reports 0 rows, without an error.
# WITHOUT_TRIGGER=1 restarts both at their own addresses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer)"
run_sql "INSERT INTO invoices VALUES (1, 10), (2, 20)"
stop_server 0 fast; stop_server 1 fast
[[ ${WITHOUT_TRIGGER:-} ]] || admin_dsns=("${admin_dsns[1]}" "${admin_dsns[0]}")
start_stopped_server 0; start_stopped_server 1
sleep 3
timeout_seconds=15 try_sql "SELECT count(*) FROM invoices WHERE customer_id = 1" \
    "WITH updated AS (UPDATE invoices SET amount = 11 WHERE customer_id = 1 RETURNING 1) SELECT count(*) FROM updated" || accept_refusal
assert_equal "the counts of read and of updated rows" "1 1" "$result"
