#!/usr/bin/env bash
# Trigger: an UPDATE on two shards moves rows to another partition. That fires a BEFORE INSERT trigger with CURRENT_TIMESTAMP in dynamic SQL.
# Expected: both rows have the transaction's time, or a refusal. Actual: each has the time of its shard.
# WITHOUT_TRIGGER=1 declares the trigger for UPDATE too.
. "$(dirname "$0")/../lib.sh"
events=INSERT; [[ ! ${WITHOUT_TRIGGER:-} ]] || events="INSERT OR UPDATE"
start_cluster --assume-colocated set_entry_time <<SQL
CREATE TABLE jobs (customer_id bigint, state text, entered_at timestamptz, PRIMARY KEY (customer_id, state)) PARTITION BY LIST (state);
CREATE TABLE open_jobs PARTITION OF jobs FOR VALUES IN ('open');
CREATE TABLE done_jobs PARTITION OF jobs FOR VALUES IN ('done');
CREATE FUNCTION set_entry_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT CURRENT_TIMESTAMP'' INTO NEW.entered_at; RETURN NEW; END';
CREATE TRIGGER set_entry_time BEFORE $events ON jobs FOR EACH ROW EXECUTE FUNCTION set_entry_time();
SQL
run_sql "INSERT INTO jobs VALUES (1, 'open')" "INSERT INTO jobs VALUES (2, 'open')"
assert_sql_or_refusal "count of times" 1 "UPDATE jobs SET state = 'done'" "SELECT count(DISTINCT entered_at) FROM jobs"
