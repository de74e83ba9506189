#!/usr/bin/env bash
# Trigger: a trigger casts texts that are 'now' at run time, and a default reads the transaction ID, on two shards before and after a move.
# Expected: one time and one ID for each transaction, and the router shows the original definitions. Actual: each shard's own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
body="BEGIN NEW.times := ARRAY[NEW.label::timestamptz, (NEW.document ->> 'at')::timestamp + interval '0',
    CAST(NEW.document ->> 'at' AS TIMESTAMP WITH TIME ZONE), now()::timestamp]; RETURN NEW; END"
start_cluster <<SQL
CREATE TABLE events (customer_id int, tenant_id int, label text DEFAULT 'now', document jsonb DEFAULT '{"at": "NOW"}', times timestamptz[],
    PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION set_times() RETURNS trigger LANGUAGE plpgsql AS \$\$$body\$\$;
CREATE TRIGGER set_times BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION set_times();
SQL
run_sql "ALTER TABLE events ADD transaction_id xid8 DEFAULT pg_current_xact_id()"
assert_single_values() {
    assert_sql "counts of times and of IDs" "1|1" "DELETE FROM events" "INSERT INTO events SELECT n, n FROM generate_series(1, 20) n" \
        "SELECT count(DISTINCT stored_time), count(DISTINCT transaction_id::text) FROM events, unnest(times) stored_time"
    assert_sql "the default" "pg_current_xact_id()" "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'events'::regclass AND adnum = 6"
    assert_sql "the body" "${body//$'\n'/ }" "SELECT prosrc FROM pg_proc WHERE proname = 'set_times'"
}
assert_single_values
run_move
assert_single_values
