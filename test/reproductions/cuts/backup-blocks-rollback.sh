#!/usr/bin/env bash
# Trigger: a pg_dump of the attached old shard reads without a pause, and `reshard rollback` replaces a running verification. The TRUNCATE
# of pgrekey.digest_batch then waits for the dump, and the applier, which still records its changes there, waits behind the TRUNCATE.
# Expected: the rollback finishes while the dump runs. Actual: the reverse stream stops, and the rollback waits for the end of the dump.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, body text, PRIMARY KEY (customer_id, tenant_id, id));
    INSERT INTO invoices SELECT 1, id % 20, id, repeat('x', 10000) FROM generate_series(1, 10000) AS id"
run_move --shards 1
dump_flags=()
[[ ${WITHOUT_TRIGGER:-} ]] && dump_flags=(--exclude-schema pgrekey)
# Reading 100 MB at this rate takes over 2 minutes.
"$POSTGRES_BIN/pg_dump" --data-only "${dump_flags[@]}" "${admin_dsns[0]}" | "${PYTHON:-/usr/bin/python3}" -c '
import sys, time
while sys.stdin.buffer.read(16384): time.sleep(0.02)' &
dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE 'COPY public.invoices%'" ||
    fail_setup "the dump has not started"
run_pgrekey reshard throttle --max-rate 1kB --min-rate 1kB # It keeps the verification in its scan, as a large table would.
"$PGREKEY" reshard verify &>/dev/null &
wait_until 20 is_move_status '.verification_total_bytes > 0' || fail_setup "the verification has not begun its scan"
for id in {1..100}; do try_sql "UPDATE invoices SET body = 'paid' WHERE tenant_id = $((id % 20)) AND id = $id" || break; sleep 0.2; done &
timeout_seconds=30 assert_pgrekey reshard rollback
