#!/usr/bin/env bash
# Trigger: no fault. Between cuts, UPDATEs move rows to a tenant of the other layout and back, while the operator runs `reshard rollback`.
# A key update deletes its own follower row ("eviction"), and that delete enters the forward stream. Only the range's owner ignores it.
# A rollback does not wait for the forward stream, so the delete arrives at a follower, where the row has returned in between.
# Expected: all invoices after the next cutover. Actual: some are missing, and that cutover does not verify.
. "$(dirname "$0")/../lib.sh"
row_count=4000
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO invoices SELECT 100000 + n, 1, n FROM generate_series(1, 400) n;
SQL
start_move
locations=$(for tenant_id in {1..40}; do "$PGREKEY" reshard cutover --tenant "$tenant_id" --dry-run --json; done | jq -s 'sort_by(.shards[0], .span.first)')
moved_tenant=$(jq -r 'first.value' <<<"$locations") # Its range is in the first batch of a rollback.
unmoved_tenant=$(jq -r 'last.value' <<<"$locations")
seq "$row_count" | sed "s/\$/,1,$moved_tenant/" | "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -c "COPY invoices FROM STDIN (FORMAT csv)"
run_pgrekey reshard verify
"${PYTHON:-/usr/bin/python3}" "$(dirname "$0")/../support/move_rows_and_back.py" "$dsn" "$moved_tenant" "$unmoved_tenant" "$row_count" "$work_directory/stop" &
client_pid=$!
for _ in {1..15}; do
    assert_pgrekey reshard cutover --percent 50 # All ranges of the first new shard.
    sleep 0.5
    [[ ${WITHOUT_TRIGGER:-} ]] || assert_pgrekey reshard rollback
done
touch "$work_directory/stop"
wait "$client_pid"
assert_pgrekey reshard cutover
assert_sql "row count" $((row_count + 400)) "SELECT count(*) FROM invoices"
