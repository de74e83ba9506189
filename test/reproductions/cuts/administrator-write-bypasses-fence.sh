#!/usr/bin/env bash
# Trigger: after `retire`, the administrator loads a row into the old shard with session_replication_role = replica, as a bulk loader does.
# Expected: PR004, or the routers return the row.
# WITHOUT_TRIGGER=1 keeps the default session_replication_role.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1, 100)"
shard_dsn=$(get_primary_dsns current) replication_role=replica
[[ ! ${WITHOUT_TRIGGER:-} ]] || replication_role=origin
run_move --shards=1
run_pgrekey reshard retire --yes
dsn=$shard_dsn try_sql "SET session_replication_role = $replication_role" "INSERT INTO invoices VALUES (2, 2, 50)" ||
    { [[ $result == 'ERROR PR004'* ]] && accept_refusal; fail_setup "INSERT: $result"; }
assert_sql "total after an acknowledged INSERT on a retired shard" 150 "SELECT sum(total) FROM invoices"
