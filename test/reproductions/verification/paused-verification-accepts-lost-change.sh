#!/usr/bin/env bash
# Trigger: `reshard pause` interrupts a cutover's verification after the digest of invoices, and the stream then loses an update of that table.
# The script injects the loss with a pgrekey_ replication origin, which streams skip. WITHOUT_TRIGGER=1 runs the update without that origin.
# Expected: the cutover reports the difference after `resume`. Actual: it keeps the earlier digest, and the total returns from 100 to 10.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/caveats.bash"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE notes (customer_id bigint, tenant_id bigint, body text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices VALUES (1, 1, 10);
SQL
run_sql "INSERT INTO notes SELECT 1, id, repeat(md5(id::text), 55) FROM generate_series(1, 30000) AS id"
run_pgrekey reshard throttle --min-rate unlimited
start_move --shards 1
run_pgrekey reshard throttle --reset --max-rate 100kB/s
"$PGREKEY" reshard cutover &>"$work_directory/cutover.log" &
cutover_pid=$!
for layout in current target; do
    dsn=$(get_primary_dsns $layout) wait_until 30 is_sql_true "SELECT count(*) > 0 FROM pgrekey.verification
        WHERE (scan_progress::jsonb ->> 'relation_index')::integer > 0" || fail_setup "layout $layout has not scanned invoices: $result"
done
run_pgrekey reshard pause
is_move_status '.is_verified | not' || fail_setup "the verification has finished before the pause"
origin_statements=()
! has_trigger || origin_statements=("SELECT pg_replication_origin_"{create,session_setup}"('pgrekey_lost')")
run_on_layout current "${origin_statements[@]}" "SET pgrekey.is_routed = on" "UPDATE invoices SET total = 100"
run_pgrekey reshard throttle --reset --min-rate unlimited
run_pgrekey reshard resume
wait $cutover_pid || { has_trigger && grep -q 'the layouts differ' "$work_directory/cutover.log"; } ||
    fail_setup "reshard cutover: $(tail -n 3 "$work_directory/cutover.log")"
assert_sql "the total" 100 "SELECT total FROM invoices"
