#!/usr/bin/env bash
# Trigger: one shard's table is locked, as by VACUUM FULL. One client updates rows of other shards by the old key and id, one at a time.
# Expected: few of its connections wait for that lock. Actual: each update leaves a search waiting for the lock, until the pool is full.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
SQL
run_sql "INSERT INTO invoices SELECT md5(i::text)::uuid, 1, i, i FROM generate_series(1, 6000) i"
run_move --shards 7
run_pgrekey reshard retire --yes
locked_dsn=$(get_primary_dsns current | head -n 1)
for shard_dsn in $(get_primary_dsns current | tail -n +2); do
    "${psql_command[@]}" "$shard_dsn" -c "SELECT format('UPDATE invoices SET total = 0 WHERE customer_id = 1 AND id = %L;', id) FROM invoices"
done | shuf >"$work_directory/statements.sql"
open_client holder "$locked_dsn"
query_client holder "BEGIN; LOCK TABLE invoices"
"${psql_command[@]}" "$dsn" -f "$work_directory/statements.sql" &>/dev/null &
count_waiters="SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
dsn=$locked_dsn wait_until 40 is_sql_true "SELECT ($count_waiters) > 0" || fail_setup "no search has reached the locked shard"
for _ in {1..5}; do
    sleep 1
    dsn=$locked_dsn run_sql "$count_waiters"
    ((result <= 20)) || report_fault "at most 20 backends that wait for the lock" "$result"
done
