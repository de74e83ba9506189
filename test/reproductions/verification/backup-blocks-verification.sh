#!/usr/bin/env bash
# Trigger: a pg_dump of an attached shard runs during the move, and reads without a pause. It has a shared lock on pgrekey.digest_batch,
# which the end of each verification truncates.
# Expected: `reshard verify` and then `reshard cutover` finish while the dump runs. Actual: the cutover waits for the end of the dump.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, body text, PRIMARY KEY (customer_id, tenant_id, id));
    INSERT INTO invoices SELECT 1, id % 20, id, repeat('x', 100000) FROM generate_series(1, 1000) AS id"
start_move --shards 1
dump_flags=()
[[ ${WITHOUT_TRIGGER:-} ]] && dump_flags=(--exclude-schema pgrekey)
# Reading 100 MB at this rate takes over 2 minutes.
"$POSTGRES_BIN/pg_dump" --data-only "${dump_flags[@]}" "${admin_dsns[0]}" | "${PYTHON:-/usr/bin/python3}" -c '
import sys, time
while sys.stdin.buffer.read(16384): time.sleep(0.02)' &
dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE 'COPY public.invoices%'" ||
    fail_setup "the dump has not started"
timeout_seconds=30 assert_pgrekey reshard verify
timeout_seconds=30 assert_pgrekey reshard cutover
