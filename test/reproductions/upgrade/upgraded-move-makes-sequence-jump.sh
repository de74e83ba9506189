#!/usr/bin/env bash
# Trigger: release 0.1.0 has started a move from one shard, and has cut no range. The cluster is upgraded, and then cuts over.
# The control upgrades before the start.
# Promise: CHANGELOG.md: "Sequence values stay near the current ones"; after the next cut "all shards continue above the highest issued value".
# Expected: the id after 1 is below 1000, so an integer column can refer to it. Actual: it is above 10^12, and that INSERT fails with 22003.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigserial, PRIMARY KEY (customer_id, tenant_id, id))"
run_sql "INSERT INTO invoices VALUES (1, 1)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
start_move
[[ ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
assert_pgrekey reshard cutover
run_sql "INSERT INTO invoices VALUES (1, 1) RETURNING id"
((result < 1000)) || report_fault "an id below 1000 after the id 1" "$result"
