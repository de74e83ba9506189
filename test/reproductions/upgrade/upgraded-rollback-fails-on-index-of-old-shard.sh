#!/usr/bin/env bash
# Trigger: release 0.1.0 has moved half of the ranges, and the cluster is upgraded. An index is created directly on the old shard,
# and the operator runs `rollback`. Direct DDL stops a rollback only "on a new shard" (resharding.md). Needs $PGREKEY_RELEASED.
# Expected: the rollback finishes. Actual: "the schema changed during the move". WITHOUT_TRIGGER=1 creates no index.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster --shards 1 <<'SQL'
CREATE TABLE tickets (customer_id bigint, tenant_id bigint, title text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO tickets SELECT n, n, 'title' FROM generate_series(1, 200) n;
SQL
start_move --shards 1
run_pgrekey reshard cutover --percent 50
upgrade_cluster
[[ ${WITHOUT_TRIGGER:-} ]] || run_on_layout current "CREATE INDEX ON public.tickets (title)"
assert_pgrekey reshard rollback
