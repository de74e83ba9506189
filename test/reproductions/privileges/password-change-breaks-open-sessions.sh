#!/usr/bin/env bash
# The administrator changes a role's password on every shard, while a session of that role stays connected.
# Expected: the session continues, as on PostgreSQL. Actual: it ends with 28P01 when it needs a new pooled connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10), (2, 20)"
create_login_role clerk secret
run_on_layout current "GRANT SELECT ON accounts TO clerk"
open_client application "$(format_role_dsn clerk secret)"
query_client application "SELECT 1" # Opens a pooled connection to one shard.
if has_trigger; then set_role_password clerk rotated; fi
fail_setup() { report_fault "the sum 30" "$result"; } # The router can end the session.
send_query application "SELECT sum(balance) FROM accounts"; read_result application
assert_equal "the sum" 30 "$result"
