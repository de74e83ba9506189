#!/usr/bin/env bash
# An UPDATE on two shards moves rows to another partition, which fires that partition's BEFORE INSERT trigger NEW.entered_at := now().
# Promise: sql.md "The current time": now() has one value in a transaction, on all shards, also in a trigger.
# Expected: both rows have the transaction's time. Actual: each has the time of its shard.
# WITHOUT_TRIGGER=1 declares the trigger for UPDATE too.
. "$(dirname "$0")/../lib.sh"
events="INSERT"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || events="INSERT OR UPDATE"
start_cluster <<<"CREATE TABLE jobs (customer_id bigint, state text, entered_at timestamptz, PRIMARY KEY (customer_id, state)) PARTITION BY LIST (state);
    CREATE TABLE open_jobs PARTITION OF jobs FOR VALUES IN ('open');
    CREATE TABLE done_jobs PARTITION OF jobs FOR VALUES IN ('done');
    CREATE FUNCTION set_entry_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.entered_at := now(); RETURN NEW; END';
    CREATE TRIGGER set_entry_time BEFORE $events ON jobs FOR EACH ROW EXECUTE FUNCTION set_entry_time()"
run_sql "INSERT INTO jobs VALUES (1, 'open'), (2, 'open')"
assert_sql_or_refusal "rows with the transaction's time" 2 BEGIN "UPDATE jobs SET state = 'done'" "SELECT count(*) FROM jobs WHERE entered_at = now()" COMMIT
echo "as expected"
