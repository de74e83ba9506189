#!/usr/bin/env bash
# Trigger: a function, a PL/pgSQL assignment, dynamic SQL, a view or a default converts the text 'now' to a time.
# Expected: one time in a transaction, or a refusal if it has rows on two shards. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated convert_label <<'SQL'
CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', stored_at timestamptz, local_time timestamp, form text);
INSERT INTO events VALUES (1), (2);
CREATE TABLE triggered (LIKE events INCLUDING DEFAULTS);
CREATE FUNCTION convert_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    BEGIN
        IF NEW.form = 'assignment' THEN NEW.stored_at := NEW.label;
        ELSIF NEW.form = 'dynamic' THEN EXECUTE format('SELECT %L', NEW.label) INTO NEW.local_time;
        END IF;
    EXCEPTION WHEN OTHERS THEN
    END;
    RETURN NEW;
END $$;
CREATE TRIGGER convert_label BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION convert_label();
CREATE TABLE defaulted (customer_id bigint, stored_at timestamptz DEFAULT ('now'::text)::timestamptz, local_time timestamp);
CREATE VIEW converted AS SELECT customer_id, label::timestamptz AS converted_at FROM events;
SQL
count_times="SELECT count(DISTINCT coalesce(stored_at, local_time)) FROM
    (SELECT stored_at, local_time FROM events UNION ALL SELECT stored_at, local_time FROM triggered
     UNION ALL SELECT stored_at, local_time FROM defaulted) AS stored"
reset_rows() { run_sql "UPDATE events SET stored_at = NULL, local_time = NULL" "DELETE FROM triggered" "DELETE FROM defaulted"; }
update="UPDATE events SET stored_at = (json_populate_record(events, json_build_object('stored_at', label))).stored_at"
for template in "$update WHERE customer_id = KEY" \
    "UPDATE events SET stored_at = (SELECT converted_at FROM converted WHERE customer_id = KEY) WHERE customer_id = KEY" \
    "INSERT INTO triggered (customer_id, form) VALUES (KEY, 'assignment')" "INSERT INTO triggered (customer_id, form) VALUES (KEY, 'dynamic')" \
    "INSERT INTO defaulted VALUES (KEY)"; do
    first=${template//KEY/1} second=${template//KEY/2} direct="UPDATE events SET local_time = now() WHERE customer_id = 2"
    reset_rows; assert_sql_or_refusal "count of times on two shards for $first" 1 BEGIN "$first" "$second" COMMIT "$count_times"
    reset_rows; assert_sql_or_refusal "count of times after now() for $first" 1 BEGIN "$direct" "$first" COMMIT "$count_times"
    reset_rows; assert_sql "count of times before now() for $first" 1 BEGIN "$first" "$direct" COMMIT "$count_times"
done
reset_rows; assert_sql_or_refusal "count of times of a fan-out" 1 "$update" "$count_times"
reset_rows; assert_sql "count of times of a fan-out with one row" 1 BEGIN "$update WHERE customer_id + 0 = 2" \
    "SELECT count(*) FROM events WHERE stored_at = now()" COMMIT
reset_rows; assert_sql "count of times of such a fan-out with now()" 1 "$update, local_time = now() WHERE customer_id + 0 = 2" \
    "SELECT count(*) FROM events WHERE stored_at = local_time"
reset_rows; assert_sql "count of other times on two shards" 1 "UPDATE events SET label = '2020-01-01'" "$update" "$count_times"
open_client writer "$dsn" # A client's own value can equal the start time of a shard's transaction.
query_client writer "BEGIN; UPDATE events SET form = lower(form) WHERE customer_id = 1; UPDATE events SET form = '' WHERE customer_id = 2"
run_on_layout current "SELECT to_json(xact_start) #>> '{}' FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'app'"
for start_time in $result; do
    send_query writer "UPDATE events SET stored_at = '$start_time', form = lower(form) RETURNING 1"; read_result writer
    assert_equal "rows with the supplied time $start_time" "1 1" "$result"
done
query_client writer COMMIT
assert_sql "count of rows with a supplied time" 2 "SELECT count(*) FROM events WHERE stored_at = '$start_time'"
run_on_layout current "ALTER TABLE events RENAME local_time TO renamed_time"
assert_sql "count of updated rows after a direct rename" "1 1" "$update RETURNING 1"
