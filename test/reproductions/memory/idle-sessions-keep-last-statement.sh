#!/usr/bin/env bash
# Trigger: 200 pooled psycopg2 connections each insert one attachment of 4 MB, one after another, and stay idle outside a transaction.
# The router has --memory-budget 256MiB, so with 256 KiB for each session it may use 306 MiB.
# Expected: a peak RSS of at most twice that. Actual: over 1 GiB, because each idle session keeps the text of its last statement.
. "$(dirname "$0")/../lib.sh"

export PGREKEY_MEMORY_BUDGET=${MEMORY_BUDGET:-256MiB}
start_cluster <<<'CREATE TABLE attachments (customer_id bigint PRIMARY KEY, body text);'
result=$(/usr/bin/python3 "$(dirname "$0")/../support/idle_sessions.py" "$dsn" "$(get_cluster_status '.routers[0].pid')" "${CLIENT_COUNT:-200}" 2>&1) ||
    fail_setup "idle_sessions.py: $(tail -n 2 <<<"$result")"
echo "peak RSS: $result MiB" >&2
((result <= 612)) || report_fault "a peak RSS of at most 612 MiB" "$result MiB"
