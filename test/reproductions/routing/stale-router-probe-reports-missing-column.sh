#!/usr/bin/env bash
# Trigger: a router has missed the last cuts, the retirement and an ADD COLUMN. It gets an UPDATE of that column by the old key and id.
# Expected: a refusal with 40001, as with both keys. Actual: 42703 from the retired shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
SQL
run_sql "INSERT INTO invoices SELECT i, 1, i, 0 FROM generate_series(1, 4) i"
start_move
run_pgrekey reshard cutover --percent 30
start_proxied_router
for id in {1..4}; do dsn=$extra_dsn run_sql "UPDATE invoices SET total = 1 WHERE customer_id = 1 AND id = $id"; done
suspend_process "$proxy_pid"
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "ALTER TABLE invoices ADD extra int"
pids=()
for id in {1..4}; do for condition in "id = $id" "id = $id AND tenant_id = $id"; do
    for sql in "UPDATE invoices SET extra = 1" "SELECT extra FROM invoices"; do
        echo "$sql WHERE $condition: $("${psql_command[@]}" "$extra_dsn" -c "$sql WHERE customer_id = 1 AND $condition" 2>&1 | head -n 1 | cut -c1-50)" >>"$work_directory/answers" &
        pids+=($!)
    done
done; done
wait "${pids[@]}" || true
sort "$work_directory/answers" >&2
! grep -q '^UPDATE.*42703' "$work_directory/answers" || report_fault "40001" "42703"
