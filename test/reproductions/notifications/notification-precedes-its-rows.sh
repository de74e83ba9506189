#!/usr/bin/env bash
# Trigger: a transaction inserts an order and a job on different shards, and then notifies, in the order that docs/sql.md recommends. There is no fault and no move.
# Expected: the listener finds the job after the notification, as on one server. Actual: the job is often still prepared, so the listener finds no row and gets no further notification.
. "$(dirname "$0")/../lib.sh"
start_cluster --replicas 3 <<SQL
CREATE TABLE orders (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE TABLE jobs (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
SQL
job_customer_id=2 iteration_count=500
[[ ! ${WITHOUT_TRIGGER:-} ]] || job_customer_id=1
result=$(timeout 90 /usr/bin/python3 "$(dirname "$0")/../support/read_after_notification.py" "$dsn" $iteration_count \
    "SELECT id FROM jobs WHERE customer_id = $job_customer_id AND id = %(id)s" \
    "INSERT INTO orders VALUES (1, %(id)s)" "INSERT INTO jobs VALUES ($job_customer_id, %(id)s)" "SELECT pg_notify('jobs', %(id)s::text)" 2>&1) || fail_setup "$result"
assert_equal "a count of notifications without a visible job, out of $iteration_count, of" 0 "$result"
