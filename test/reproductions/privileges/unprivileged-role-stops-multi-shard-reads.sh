#!/usr/bin/env bash
# A role without any privilege on any table logs in to one shard with its own password, and calls pgrekey.record_row_move once.
# Expected: 42501, or no effect on other roles. Actual: the function is SECURITY DEFINER and executable by PUBLIC. From then
# on every read of the application on several shards waits 10 s and fails with 40001, until the administrator empties pgrekey.row_move.
# WITHOUT_TRIGGER=1 omits the call.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
INSERT INTO orders VALUES (1), (2);
CREATE ROLE monitoring LOGIN PASSWORD '$verifier';
SQL
if has_trigger; then
    dsn=$(format_role_dsn monitoring "$(get_primary_dsns current | head -n 1)") try_sql "SELECT pgrekey.record_row_move('$(get_cluster_status '.shards[1].name')', 1, 0)" || true
fi
assert_sql "the application's row count" 2 "SELECT count(*) FROM orders"
