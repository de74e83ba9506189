#!/usr/bin/env bash
# The administrator revokes CONNECT on the database from a role, on every shard, while the role has pooled connections.
# Expected: a new login fails with 42501. Actual: it logs in and reads, 30 s later too, for as long as pooled connections stay in use.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 9000)"
create_login_role clerk secret
run_on_layout current "GRANT SELECT ON accounts TO clerk" "GRANT CONNECT ON DATABASE app TO app, clerk" "REVOKE CONNECT ON DATABASE app FROM PUBLIC"
dsn=$(format_role_dsn clerk secret)
if has_trigger; then run_sql "SELECT balance FROM accounts"; fi
run_on_layout current "REVOKE CONNECT ON DATABASE app FROM clerk"
for index in {1..15}; do sleep 2; try_sql "SELECT balance FROM accounts" || true; done
[[ $result != 9000 ]] || report_fault "a refused login 30 s after REVOKE CONNECT" "balance $result"
