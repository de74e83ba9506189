#!/usr/bin/env bash
# Trigger: after a complete cutover and before `retire`, a session reads a constraint's OID from pg_constraint, and passes it to a
# function that reads only the catalogs. WITHOUT_TRIGGER=1 omits the cutover.
# Expected: the function finds the constraint. Actual: it runs on a new shard, and the catalog query on an old one, whose OIDs differ.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount int CONSTRAINT is_positive CHECK (amount > 0), PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION get_constraint_name(oid) RETURNS name STABLE LANGUAGE sql AS 'SELECT conname FROM pg_constraint WHERE oid = $1';
SQL
start_move --shards=1
[[ ${WITHOUT_TRIGGER:-} ]] || run_pgrekey reshard cutover
open_client reader "$dsn"
query_client reader "SELECT oid FROM pg_constraint WHERE conname = 'is_positive'"
query_client reader "SELECT get_constraint_name($result)"
assert_equal "the constraint's name" is_positive "$result"
