#!/usr/bin/env bash
# Trigger: on PostgreSQL 15, an idle new shard runs pg_switch_wal() just after the cutover. WITHOUT_TRIGGER=1 omits that. It depends on timing.
# Expected: a switchover finishes. Actual: it waits, because the target "has no usable slot pgrekey_spare yet".
POSTGRES_BIN=${POSTGRES_BIN_15:-/usr/lib/postgresql/15/bin}
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
[[ ${WITHOUT_TRIGGER:-} ]] || run_on_layout target "SELECT pg_switch_wal()"
timeout_seconds=25 assert_pgrekey cluster switchover --shard shard2_000 \
    --to "$(get_cluster_status '[.shards[] | select(.layout == "target").replicas[] | select(.role == "standby").host][0]')"
