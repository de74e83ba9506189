#!/usr/bin/env bash
# Trigger: after the last cut, the first old shard is lost for good while a migration commits. A lock, and then an absent standby, delay the commit until then.
# Promise: "If an old shard is lost for good after the last cut, run `retire --skip-verification`".
# Expected: the table is readable, and the command finishes. Actual: the new shards stay prepared, and keep the table's exclusive lock.
# WITHOUT_TRIGGER=1 loses the shard after the commit.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
run_move
open_client migration "$dsn"
query_client migration "BEGIN; ALTER TABLE invoices ADD COLUMN note text"
has_committed() { dsn=${admin_dsns[1]} is_sql_true "SELECT count(*) > 0 FROM pg_attribute WHERE attrelid = 'invoices'::regclass AND attname = 'note'"; }
is_delayed() { dsn=${admin_dsns[0]} is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'pgrekey.commit_decision'::regclass
    AND NOT granted AND pid IN (SELECT pid FROM pg_stat_activity WHERE usename = 'web')"; }
is_delayed_or_committed() { is_delayed || has_committed; }
open_client blocker "${admin_dsns[0]}"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then query_client blocker "BEGIN; LOCK pgrekey.commit_decision IN SHARE MODE"; fi
send_query migration COMMIT
wait_until 10 is_delayed_or_committed || fail_setup "the commit has not begun"
if ! has_committed; then
    dsn=${admin_dsns[0]} run_sql "ALTER SYSTEM SET synchronous_standby_names = 'absent'" "SELECT pg_reload_conf(), pg_sleep(0.2)"
    query_client blocker "SET LOCAL synchronous_commit = off; COMMIT"
    dsn=${admin_dsns[0]} wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '^COMMIT'" ||
        fail_setup "the commit does not wait"
fi
run_server_program pg_ctl stop -m immediate -D "$work_directory/server0/data" >/dev/null
timeout_seconds=25 assert_sql "row count" 50 "SELECT count(*) FROM invoices"
assert_pgrekey reshard retire --yes --skip-verification
