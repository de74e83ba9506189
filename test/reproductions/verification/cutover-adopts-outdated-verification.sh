#!/usr/bin/env bash
# Trigger: the stream loses an update after the copy. The script injects that loss with a pgrekey_ replication origin, which streams skip.
# Expected: the cutover's verification reports the difference, or the total is 101 after one increment.
# Actual: the cutover adopts the verification of the copy. The increment overwrites the last correct row, the total is 11, and `retire` passes.
# WITHOUT_TRIGGER=1 runs the update without that origin.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/caveats.bash"
mismatch_pattern='the layouts differ'
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices VALUES (1, 1, 10);
SQL
start_move
origin_statements=()
! has_trigger || origin_statements=("SELECT pg_replication_origin_"{create,session_setup}"('pgrekey_lost')")
run_on_layout current "${origin_statements[@]}" "SET pgrekey.is_routed = on" "UPDATE invoices SET total = 100"
is_sql_true "SELECT total = 100 FROM invoices" || fail_setup "the router does not return the updated total: $result"
run_guarded_pgrekey "$mismatch_pattern" reshard cutover
run_sql "UPDATE invoices SET total = total + 1"
retire_outcome=successful; try_pgrekey reshard retire --yes || retire_outcome=failed
assert_sql "after a $retire_outcome retire the total" 101 "SELECT total FROM invoices"
