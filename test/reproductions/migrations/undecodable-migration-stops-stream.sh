#!/usr/bin/env bash
# Trigger: between cuts, a migration undoes DDL by ROLLBACK TO, and then writes rows between its ALTER TABLE statements. pg_class is vacuumed meanwhile.
# PostgreSQL cannot decode such a commit: "unexpected duplicate for tablespace".
# Expected: the sources are copied again, and `reshard abort` finishes with every write. WITHOUT_TRIGGER=1 omits the vacuum.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE orders (customer_id bigint, tenant_id bigint, amount bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO orders SELECT id, id, 0 FROM generate_series(1, 100) AS id;
SQL
start_move
run_pgrekey reshard cutover --percent 50
open_client migration "$dsn"
query_client migration BEGIN
for round in 1 2 3; do
    query_client migration "SAVEPOINT undone; $(printf 'ALTER TABLE orders ADD COLUMN undone_%d text; ' {1..8}) ROLLBACK TO undone"
    if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
        for layout in current target; do run_on_layout $layout "VACUUM (INDEX_CLEANUP ON) pg_class"; done
    fi
    for column in 1 2 3 4; do query_client migration "ALTER TABLE orders ADD COLUMN note_${round}_$column text; UPDATE orders SET amount = amount + 1"; done
done
query_client migration COMMIT
timeout_seconds=40 assert_pgrekey reshard abort
assert_sql "sum of amounts" 1200 "SELECT sum(amount) FROM orders"
