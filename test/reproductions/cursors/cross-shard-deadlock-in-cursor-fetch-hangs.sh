#!/usr/bin/env bash
# Two transactions each update a row on one shard, and then read the other's rows with FOR UPDATE through a cursor. The wait is in the second fetch.
# Expected: one gets 40001 after 2 to 3 s. Actual: both wait forever, because only a portal's first Execute has the router's lock_timeout.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20), (2, 1, 30), (2, 2, 40)"
run_python_client deadlock_in_cursors "$dsn"
[[ $result == resolved ]] || report_fault "40001 within 20 s" "$result"
