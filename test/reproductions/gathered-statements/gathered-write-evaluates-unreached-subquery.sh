#!/usr/bin/env bash
# Trigger: an UPDATE has a subquery on another shard's rows in a CASE branch that no row takes, and the subquery divides by zero.
# Expected: success, as on one server. Actual: 22012, because the router gathers the subquery first. WITHOUT_TRIGGER=1 divides by 1.
. "$(dirname "$0")/../lib.sh"
divisor=0; [[ ! ${WITHOUT_TRIGGER:-} ]] || divisor=1
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 5), (2, $divisor)"
assert_sql_or_refusal balance 5 "UPDATE accounts SET balance = CASE WHEN balance > 0 THEN balance
    ELSE (SELECT 10 / balance FROM accounts WHERE customer_id = 2) END WHERE customer_id = 1 RETURNING balance"
