#!/usr/bin/env bash
# Trigger: a client reads a 50 s COPY TO through the router without any pause above 20 ms, while a move starts and builds its identity index.
# The agent measures "silence" from pg_stat_activity.state_change, which for a running statement is its start.
# Promise: only a transaction whose client has been silent for 10 s is terminated.
# Expected: the export returns all 100,000 rows. Actual: the agent terminates its backend.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO invoices SELECT n, n, n FROM generate_series(1, 100000) n;
SQL
"${PYTHON:-/usr/bin/python3}" "$(dirname "$0")/../support/slow_export.py" "$dsn" "COPY (SELECT id, repeat('x', 2000) FROM invoices) TO STDOUT" >"$work_directory/export" &
export_pid=$!
sleep 1
[[ ${WITHOUT_TRIGGER:-} ]] || run_refusable_pgrekey reshard start --key tenant_id --shards 2
wait "$export_pid"
assert_equal "exported row count" 100000 "$(<"$work_directory/export")"
