#!/usr/bin/env bash
# The administrator changes a role's password on every shard, while a session of that role stays connected.
# Expected: a login with the new password works, and the session continues, as on PostgreSQL.
# Actual: it ends with 28P01 when it needs a new pooled connection before that login.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
. "$(dirname "$0")/../support/caveats.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10), (2, 20)"
create_login_role clerk secret
run_on_layout current "GRANT SELECT ON accounts TO clerk"
open_client application "$(format_role_dsn clerk secret)"
query_client application "SELECT 1" # Opens a pooled connection to one shard.
if has_trigger; then set_role_password clerk rotated; fi
try_query_client application "SELECT sum(balance) FROM accounts" || true
session_result=$result
! has_trigger || dsn=$(format_role_dsn clerk rotated) assert_sql "the sum after a new login" 30 "SELECT sum(balance) FROM accounts"
[[ $session_result != *28P01* ]] || report_fault "the session to continue" "$session_result"
assert_equal "the sum" 30 "$session_result"
