#!/usr/bin/env bash
# Trigger: one INSERT ... VALUES has rows for two shards, and takes each row's rate from a reference table by a subquery.
# Meanwhile another client updates that rate. No move is running.
# Expected: all rows of one statement have one rate, since a statement sees all or none of each commit, or the INSERT is refused.
# Actual: each shard reads its own copy in its own snapshot, and the router compares none. One statement stores the old and the new rate.
# WITHOUT_TRIGGER=1 gives both rows one customer.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table currencies <<'SQL'
CREATE TABLE currencies (code text PRIMARY KEY, rate bigint NOT NULL);
INSERT INTO currencies VALUES ('EUR', 1);
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, batch_id bigint NOT NULL, rate bigint NOT NULL);
SQL
second_customer_id=2
[[ ! ${WITHOUT_TRIGGER:-} ]] || second_customer_id=1
rate_sql="(SELECT rate FROM currencies WHERE code = 'EUR')"
insert_sql="INSERT INTO invoices (customer_id, batch_id, rate) VALUES (1, :batch_id, $rate_sql), ($second_customer_id, :batch_id, $rate_sql)"
run_refusable_sql "${insert_sql//:batch_id/0}"
run_load() { printf '%s\n' "$@" | "$POSTGRES_BIN/pgbench" -n -T 15 -D batch_id=0 --max-tries 10 -f - "$dsn" &>>"$work_directory/pgbench.log"; } # LINE...
run_load "UPDATE currencies SET rate = rate + 1" &
writer_pid=$!
run_load '\set batch_id :batch_id + 1' "$insert_sql" && wait "$writer_pid" || fail_setup "pgbench: $(grep -m 1 -i error "$work_directory/pgbench.log")"
is_sql_true "SELECT count(DISTINCT rate) > 20 FROM invoices" || fail_setup "the inserts have seen at most 20 rates: $result"
assert_sql "count of statements that stored two rates" 0 \
    "SELECT count(*) FROM (SELECT FROM invoices GROUP BY batch_id HAVING min(rate) <> max(rate)) AS mixed_batches"
