#!/usr/bin/env bash
# Trigger: `--source-shards` replaces an attached shard that has the application's own key function. After `retire`, the operator runs
# `cluster detach --yes`, without `--all`.
# Expected: only the retired shard is detached, and the routers keep serving. Actual: every shard is detached, also the one that the
# move has filled, and each query fails.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
start_server 0; start_server 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices SELECT generate_series(1, 100)"
move_flags=(--source-shards shard1_000)
[[ ! ${WITHOUT_TRIGGER:-} ]] || move_flags=(--key customer_id)
run_pgrekey reshard run "${move_flags[@]}" --target "${mover_dsns[1]}" --allow-asynchronous-failover
run_pgrekey reshard retire --yes
assert_pgrekey cluster detach --yes
[[ $result == "Detached 1 shards: shard1_000" ]] || { output=$result; try_sql "SELECT count(*) FROM invoices" || true
    report_fault "only shard1_000 to be detached" "$output, and then $result"; }
assert_sql "the row count" 100 "SELECT count(*) FROM invoices"
