#!/usr/bin/env bash
# Trigger: a locking read with LIMIT runs in steps, and a STABLE function in its select list reads a counter in a
# reference table. During the first step, one transaction inserts a job and counts it. During the second, another undoes both.
# A function pauses each step after its snapshot.
# Expected: jobs 2 and 3 with the count 2, or jobs 1 and 2 with the count 3, or a refusal. Actual: jobs 2 and 3 with the count 3.
# WITHOUT_TRIGGER=1 reads the counter by a subquery.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --reference-table gate --reference-table counters <<'SQL'
CREATE TABLE counters (id integer PRIMARY KEY, job_count integer);
CREATE TABLE jobs (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE TABLE gate (id integer PRIMARY KEY, release_time timestamptz);
INSERT INTO gate VALUES (1, '-infinity');
INSERT INTO counters VALUES (1, 2);
CREATE FUNCTION count_jobs() RETURNS integer LANGUAGE sql STABLE AS 'SELECT job_count FROM counters';
CREATE FUNCTION wait_for_gate(job_id bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
BEGIN
    WHILE job_id = 2 AND (SELECT release_time FROM gate) < start_time LOOP
        PERFORM pg_sleep(0.01);
    END LOOP;
    RETURN true;
END $$;
SQL
run_sql "INSERT INTO jobs VALUES (1, 2), (1, 3), (2, 9)"
shard_dsn=$(find_row_shard current "SELECT FROM jobs WHERE customer_id = 1")
wait_for_step() { # A refused or undivided read has no further step.
    dsn=$shard_dsn wait_until 5 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity, public.gate
        WHERE wait_event = 'PgSleep' AND query_start > release_time" || true
}
release_step() { dsn=$shard_dsn run_sql "UPDATE public.gate SET release_time = $1"; } # TIME_SQL
count_sql="count_jobs()"
[[ ! ${WITHOUT_TRIGGER:-} ]] || count_sql="(SELECT job_count FROM counters)"
open_client reader "$dsn"
send_query reader "SELECT id, $count_sql FROM jobs WHERE wait_for_gate(id) ORDER BY id LIMIT 2 FOR UPDATE"
wait_for_step
run_sql BEGIN "INSERT INTO jobs VALUES (1, 1)" "UPDATE counters SET job_count = 3" COMMIT
release_step "clock_timestamp()"
wait_for_step
run_sql BEGIN "DELETE FROM jobs WHERE customer_id = 1 AND id = 1" "UPDATE counters SET job_count = 2" COMMIT
release_step "'infinity'"
read_result reader
is_sql_refusal || [[ $result == "1|3 2|3" ]] || assert_equal "ids and counts 1|3 2|3 or" "2|2 3|2" "$result"
