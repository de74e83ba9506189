#!/usr/bin/env bash
# The compiled trigger function moddatetime sets a column on two shards. A later trigger of another table copies that column.
# Expected: the column has the transaction's time, and the write whose trigger would copy a shard's own time is refused.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE EXTENSION moddatetime;
CREATE TABLE events (customer_id bigint PRIMARY KEY, updated_at timestamptz, copied_at timestamptz);
CREATE TABLE copies (LIKE events INCLUDING ALL);
CREATE FUNCTION copy_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copied_at := NEW.updated_at; RETURN NEW; END';
CREATE TRIGGER set_time BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
CREATE TRIGGER set_time BEFORE UPDATE ON copies FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
CREATE TRIGGER use_time BEFORE UPDATE ON copies FOR EACH ROW EXECUTE FUNCTION copy_time();
SQL
run_sql "INSERT INTO events VALUES (1), (2)" "INSERT INTO copies VALUES (1), (2)"
assert_sql "updated_at = now():" "t t" "UPDATE events SET copied_at = NULL RETURNING updated_at = now()"
assert_sql_or_refusal "copied_at = now():" "t t" "UPDATE copies SET copied_at = NULL RETURNING copied_at = now()"
