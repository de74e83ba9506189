#!/usr/bin/env bash
# Trigger: between cuts, a client writes a 200 MB value to a moved tenant. The old shard is attached over a link of 1 Gbit/s (here a proxy).
# While a destination owns a range, its applier sets idle_in_transaction_session_timeout = '1s'. PostgreSQL stops that timer only when
# it has read a complete message, so it terminates the session in every Bind that takes over 1 s. Needs python3.
# Promise: guarantee 5 (until retire, abort restores the old layout with every acknowledged write).
# Expected: `reshard abort` finishes, as it does for the same write and link after a complete cutover. Actual: it waits forever.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
value_megabytes=${VALUE_MEGABYTES:-200} bytes_per_second=${BYTES_PER_SECOND:-125000000} cutover_flags=(--tenant 1)
[[ ${WITHOUT_TRIGGER:-} ]] && cutover_flags=()
start_server 0
server_port=${admin_dsns[0]##*:} && server_port=${server_port%/*} proxy_port=$(find_free_port)
python3 "$(dirname "$0")/../support/limit_bandwidth.py" "$proxy_port" "$server_port" "$bytes_per_second" &
mover_dsns[0]=${mover_dsns[0]/:$server_port/:$proxy_port}
dsn=${mover_dsns[0]} wait_until 10 is_sql_true "SELECT true" || fail_setup "the proxy on port $proxy_port does not answer: $result"
attach_servers 0 <<'SQL'
CREATE TABLE attachments (customer_id bigint, tenant_id bigint, content text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO attachments SELECT n, n, '' FROM generate_series(1, 1000) n;
SQL
start_move --shards 1
run_pgrekey reshard cutover "${cutover_flags[@]}"
run_sql "UPDATE attachments SET content = repeat('0123456789', $value_megabytes * 100000) WHERE tenant_id = 1 AND customer_id = 1"
timeout_seconds=50 try_pgrekey reshard abort || report_fault "reshard abort to finish" \
    "$result; the old shard logged $(grep -c 'idle-in-transaction timeout' "$work_directory/server0/log" || true) idle-in-transaction timeouts"
assert_sql "length of the value" "${value_megabytes}000000" "SELECT octet_length(content) FROM attachments WHERE customer_id = 1"
