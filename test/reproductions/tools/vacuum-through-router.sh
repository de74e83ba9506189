#!/usr/bin/env bash
# Trigger: the table's owner runs VACUUM and VACUUM ANALYZE through a router, as pgbench does.
# Expected: every shard vacuums the table. Actual: 0A000.
# WITHOUT_TRIGGER=1 runs them on each shard as the administrator.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY) WITH (autovacuum_enabled = off)"
run_sql "INSERT INTO invoices SELECT generate_series(1, 100)" "DELETE FROM invoices WHERE customer_id > 50"
for statement in "VACUUM invoices" "VACUUM ANALYZE invoices"; do
    run_sql "SELECT now()"; start_time=$result
    if has_trigger; then assert_sql_success "$statement" "$statement"; else run_on_layout current "$statement"; fi
    for shard_dsn in $(get_primary_dsns current); do
        dsn=$shard_dsn wait_until 5 is_sql_true "SELECT pg_stat_get_last_vacuum_time('invoices'::regclass) > '$start_time'" ||
            report_fault "$statement on every shard" "a shard without a vacuum since $start_time"
    done
done
