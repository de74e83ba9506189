#!/usr/bin/env bash
# Trigger: a cluster of 0.1.0 with a plain serial column is upgraded, moved and retired. `pg_dump --schema-only` then runs through a router.
# The control creates the cluster with the new program.
# Promise: that dump shows the application's definitions. Expected: NO MAXVALUE, as declared and as every shard now has.
# Actual: MAXVALUE 268435455, the end of an interval of 0.1.0, which is below the ids that are already stored.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
start_cluster <<<"CREATE TABLE invoices (id serial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
run_sql "INSERT INTO invoices (customer_id, tenant_id) VALUES (1, 1), (2, 2)"
upgrade_cluster
run_move
run_pgrekey reshard retire --yes
run_sql "INSERT INTO invoices (customer_id, tenant_id) VALUES (1, 1) RETURNING id"
dump=$("$POSTGRES_BIN/pg_dump" --schema-only "$dsn")
assert_equal "beside the issued id $result the clause" "NO MAXVALUE" "$(grep -oE 'NO MAXVALUE|MAXVALUE [0-9]+' <<<"$dump")"
