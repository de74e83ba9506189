#!/usr/bin/env bash
# Trigger: a client calls pg_notify through one router, as a job queue does, and a worker listens on another.
# Expected: the worker receives the committed notification once, and not the one that was rolled back. Actual: pg_notify is refused with 0A000.
# WITHOUT_TRIGGER=1 connects both clients to the first shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster --routers 2 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
listener_dsn=$(get_cluster_status '.routers[1].dsn')
if ! has_trigger; then dsn=$(get_primary_dsns current | sed -n 1p); listener_dsn=$dsn; fi
assert_sql_success pg_notify "SELECT pg_notify('channel_without_listener', '')"
assert_listen worker "$listener_dsn" jobs
assert_sql_success pg_notify BEGIN "SELECT pg_notify('jobs', 'job_rolled_back')" ROLLBACK "SELECT pg_notify('jobs', 'job_committed')"
wait_until 10 has_notification job_committed worker || report_fault "the notification job_committed" "none within 10 s"
assert_equal "payloads" job_committed "$(grep -o 'job_[a-z_]*' <<<"$notifications" | paste -sd ' ')"
