#!/usr/bin/env bash
# Trigger: the table's owner runs ANALYZE through a router, as after a bulk load.
# Expected: every shard has statistics for the table. Actual: 0A000.
# WITHOUT_TRIGGER=1 runs it on each shard as the administrator.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY) WITH (autovacuum_enabled = off)"
run_sql "INSERT INTO invoices SELECT generate_series(1, 100)"
if has_trigger; then assert_sql_success ANALYZE "ANALYZE invoices"; else run_on_layout current "ANALYZE invoices"; fi
run_on_layout current "SELECT count(*) FROM pg_stats WHERE schemaname = 'public' AND tablename = 'invoices'"
assert_equal "on each shard a count of analyzed columns of" 1 "$result"
