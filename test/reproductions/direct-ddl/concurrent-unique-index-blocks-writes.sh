#!/usr/bin/env bash
# Trigger: CREATE UNIQUE INDEX CONCURRENTLY runs through a router, and ends on one shard before the other. Here a report
# with an old snapshot delays the second shard. A larger table does the same. No move is running.
# Expected: writes of the table continue during the build, which is the purpose of CONCURRENTLY.
# Actual: the shards' object digests differ until the last build ends. Each write on several shards, such as an UPDATE by id,
# is held for 10 s and then fails with 40001. WITHOUT_TRIGGER=1 builds an index that is not unique.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, number integer, total integer NOT NULL DEFAULT 0);
SQL
run_sql "INSERT INTO invoices (id, customer_id, number) VALUES (1, 1, 1), (2, 2, 2)"
index_kind="UNIQUE INDEX"
[[ ! ${WITHOUT_TRIGGER:-} ]] || index_kind=INDEX
open_client reporter "$dsn"; open_client migrator "$dsn"
query_client reporter "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM invoices WHERE customer_id = 2"
send_query migrator "CREATE $index_kind CONCURRENTLY invoices_number ON invoices (customer_id, number)"
has_waiting_build() {
    run_on_layout current "SELECT count(*) FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'"
    [[ $result == "0 1" ]]
}
wait_until 20 has_waiting_build || fail_setup "no build waits on exactly one shard: $result"
sleep 1
assert_sql "the total during the build" 1 "UPDATE invoices SET total = total + 1 WHERE id = 1 RETURNING total"
query_client reporter COMMIT
read_result migrator
assert_equal "the result of the migration" "" "$result"
