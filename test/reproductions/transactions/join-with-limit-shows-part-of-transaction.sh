#!/usr/bin/env bash
# Trigger: a join with LIMIT and no locks runs in steps, because a row beyond the LIMIT has an error. During the first step, one transaction
# inserts a job and counts it in another table. During the second, another undoes both. A function pauses each step after its snapshot.
# Expected: jobs 2 and 3 with job_count 2, or jobs 1 and 2 with job_count 3. Actual: jobs 2 and 3 with job_count 3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --reference-table gate <<'SQL'
CREATE TABLE queues (customer_id bigint PRIMARY KEY, job_count integer);
CREATE TABLE jobs (customer_id bigint REFERENCES queues, id bigint, divisor integer, PRIMARY KEY (customer_id, id));
CREATE TABLE gate (id integer PRIMARY KEY, release_time timestamptz);
INSERT INTO gate VALUES (1, '-infinity');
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
run_sql "INSERT INTO queues VALUES (1, 2), (2, 1)" "INSERT INTO jobs VALUES (1, 2, 1), (1, 3, 1), (2, 9, 0)"
shard_dsn=$(find_row_shard current "SELECT FROM queues WHERE customer_id = 1")
wait_for_step() {
    dsn=$shard_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity, public.gate
        WHERE wait_event = 'PgSleep' AND query_start > release_time" || fail_setup "the read has no further step"
}
release_step() { dsn=$shard_dsn run_sql "UPDATE public.gate SET release_time = $1"; } # TIME_SQL
open_client reader "$dsn"
send_query reader "SELECT id, job_count / divisor FROM jobs JOIN queues USING (customer_id) WHERE wait_for_gate(id) ORDER BY id LIMIT 2"
wait_for_step; release_step "clock_timestamp()"
wait_for_step
run_sql BEGIN "INSERT INTO jobs VALUES (1, 1, 1)" "UPDATE queues SET job_count = 3 WHERE customer_id = 1" COMMIT
release_step "clock_timestamp()"
wait_for_step
run_sql BEGIN "DELETE FROM jobs WHERE customer_id = 1 AND id = 1" "UPDATE queues SET job_count = 2 WHERE customer_id = 1" COMMIT
release_step "'infinity'"
read_result reader
[[ $result == "1|3 2|3" ]] || assert_equal "ids and job counts 1|3 2|3 or" "2|2 3|2" "$result"
