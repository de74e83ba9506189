#!/usr/bin/env bash
# A SELECT with LIMIT and FOR UPDATE waits for one row's lock. Meanwhile one transaction inserts a job and counts it in another table.
# Promise: guarantees.md 6: a statement sees all or none of a transaction.
# Expected: 2 rows with job_count 2, or 3 rows with job_count 3. Actual: 2 rows with job_count 3.
# WITHOUT_TRIGGER=1 omits LIMIT.
. "$(dirname "$0")/../lib.sh"
limit="LIMIT 10"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || limit=''
start_cluster <<<"CREATE TABLE queues (customer_id bigint PRIMARY KEY, job_count integer);
    CREATE TABLE jobs (customer_id bigint REFERENCES queues, id bigint, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO queues VALUES (1, 2), (2, 1)" "INSERT INTO jobs VALUES (1, 1), (1, 2), (2, 9)"
open_client holder "$dsn"
open_client reader "$dsn"
query_client holder "BEGIN; SELECT FROM jobs WHERE customer_id = 1 AND id = 1 FOR UPDATE"
send_query reader "SELECT id, job_count FROM jobs JOIN queues USING (customer_id) ORDER BY id $limit FOR UPDATE OF jobs"
sleep 2
run_sql BEGIN "INSERT INTO jobs VALUES (1, 3)" "UPDATE queues SET job_count = 3 WHERE customer_id = 1" COMMIT
sleep 2 # A fan-out that waits for a lock is repeated after at most 1.5 s.
query_client holder COMMIT
read_result reader
[[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
[[ $result == "1|2 2|2 9|1" ]] || assert_equal "ids and job counts 1|2 2|2 9|1 or" "1|3 2|3 3|3 9|1" "$result"
echo "as expected"
