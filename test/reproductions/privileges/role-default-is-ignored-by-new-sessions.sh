#!/usr/bin/env bash
# The administrator makes a role read-only on every shard (ALTER ROLE ... SET default_transaction_read_only = on) while it has pooled connections.
# Expected: a new session gets 25006. Actual: it writes, 30 s later too, because pooled connections keep the defaults of their login for as long as they are used.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 0)"
update="UPDATE accounts SET balance = balance + 1 WHERE customer_id = 1"
create_login_role clerk secret
run_on_layout current "GRANT ALL ON accounts TO clerk"
dsn=$(format_role_dsn clerk secret)
if has_trigger; then run_sql "$update"; fi
run_on_layout current "ALTER ROLE clerk SET default_transaction_read_only = on"
for index in {1..15}; do sleep 2; try_sql "$update" || true; done
assert_sqlstate_or_refusal "an UPDATE in a new session 30 s after ALTER ROLE" 25006 "$update"
