#!/usr/bin/env bash
# Trigger: a trigger notifies by EXECUTE format('NOTIFY jobs, %L', ...), and its transaction then inserts a job on another shard, which takes
# 20 ms for a flush. The trigger uses no other row, as --assume-colocated states. WITHOUT_TRIGGER=1 notifies by PERFORM pg_notify().
# Expected: the listener finds the job after each notification, or the transaction is refused.
# Actual: the router does not know that the coordinator notifies, so it adds no announcement, and the job is still prepared.
. "$(dirname "$0")/../lib.sh"
notify_sql="EXECUTE format('NOTIFY jobs, %L', NEW.id)" iteration_count=20
[[ ! ${WITHOUT_TRIGGER:-} ]] || notify_sql="PERFORM pg_notify('jobs', NEW.id::text)"
start_cluster --assume-colocated notify_order <<SQL
CREATE TABLE orders (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE TABLE jobs (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE FUNCTION notify_order() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN $notify_sql; RETURN NULL; END\$\$;
CREATE TRIGGER notify_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION notify_order();
SQL
run_sql "INSERT INTO jobs VALUES (2, 0)"
for shard_dsn in $(get_primary_dsns current); do
    dsn=$shard_dsn is_sql_true "SELECT EXISTS (TABLE jobs)" || continue
    dsn=$shard_dsn run_sql "ALTER SYSTEM SET commit_delay = 20000" "ALTER SYSTEM SET commit_siblings = 0" "SELECT pg_reload_conf()"
done
run_refusable_sql "INSERT INTO orders VALUES (1, -1); INSERT INTO jobs VALUES (2, -1)"
result=$(timeout 90 /usr/bin/python3 "$(dirname "$0")/../support/read_after_notification.py" "$dsn" $iteration_count \
    "SELECT id FROM jobs WHERE customer_id = 2 AND id = %(id)s" "INSERT INTO orders VALUES (1, %(id)s)" "INSERT INTO jobs VALUES (2, %(id)s)" 2>&1) ||
    fail_setup "$result"
assert_equal "a count of notifications without a visible job, out of $iteration_count, of" 0 "$result"
