#!/usr/bin/env bash
# Trigger: a trigger function with its own search_path notifies by NOTIFY and by pg_notify, in a statement on two shards, before and after a move.
# Expected: a listener receives each notification once, and the router shows the original function. Actual: `cluster up` refuses the trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
body="BEGIN IF NEW.customer_id > 0 THEN NOTIFY Changes, 'payload_any'; ELSE NOTIFY changes; END IF;
    PERFORM pg_notify('changes', 'payload_' || NEW.customer_id || left(CURRENT_TIMESTAMP::text, 0)); RETURN NULL; END"
start_cluster <<SQL
CREATE TABLE events (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION notify_insert() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS \$\$$body\$\$;
CREATE TRIGGER notify_insert AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION notify_insert();
SQL
run_sql "CREATE FUNCTION notify_plainly() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY changes, ''payload_migrated''; RETURN NULL; END';
    CREATE TRIGGER notify_plainly AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION notify_plainly()"
assert_listen listener "$dsn" changes
assert_delivery() {
    assert_sql_success INSERT "DELETE FROM events" "INSERT INTO events SELECT n, n FROM generate_series(1, 9) n"
    query_client listener "LISTEN barrier; UNLISTEN barrier" # It follows the notifications of all earlier commits.
    assert_equal payloads "$(echo payload_{{1..9},any,migrated})" "$(grep -o 'payload_[a-z0-9]*' <<<"$result" | sort | paste -sd ' ')"
    assert_sql "the body" "${body//$'\n'/ }" "SELECT prosrc FROM pg_proc WHERE proname = 'notify_insert'"
}
assert_delivery
start_move
assert_pgrekey reshard cutover --percent 50
assert_delivery
assert_pgrekey reshard cutover
assert_delivery
