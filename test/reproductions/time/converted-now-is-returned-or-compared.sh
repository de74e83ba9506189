#!/usr/bin/env bash
# Trigger: a statement, a view, a policy or a function converts a text to a time without a supported cast, and only returns or compares the result.
# Expected: for the text 'now', the transaction's time on one shard and a refusal on two. Other texts work. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE EXTENSION hstore;
CREATE TYPE entry AS (note text, at timestamptz);
CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', note text DEFAULT 'Do it now, or not', at timestamptz DEFAULT '2020-01-01');
INSERT INTO events VALUES (1), (2);
CREATE VIEW ranges AS SELECT customer_id, lower(concat('[', label, ',)')::tstzrange) AS at FROM events;
CREATE FUNCTION parse_time(source text) RETURNS timestamptz STABLE LANGUAGE plpgsql AS 'BEGIN RETURN source; END';
CREATE FUNCTION add_day(source timestamptz) RETURNS timestamptz STABLE LANGUAGE plpgsql AS $$
    DECLARE result timestamptz := source + interval '1 day'; BEGIN RETURN result; END $$;
CREATE TABLE versions (customer_id bigint, label text DEFAULT 'now', at timestamptz DEFAULT '2020-01-01');
INSERT INTO versions VALUES (1), (2);
ALTER TABLE versions ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY is_past ON versions USING (at < coalesce(current_setting('app.time', true)::timestamptz, 'infinity'));
CREATE VIEW converted_versions AS SELECT customer_id, label::timestamptz AS at FROM versions;
CREATE VIEW version_days AS SELECT customer_id, at::timestamp(0) AS at FROM versions;
SQL
assert_refusal() { # SQL...
    try_sql "$@" && result="success"
    [[ $result == "ERROR 0A000"*"would get the time of one shard"* ]] || report_fault "a refusal of ${*: -1}" "$result"
}
document="jsonb_build_object('at', label, 'note', note)"
conversions=("(jsonb_populate_record(events, $document)).at" "(SELECT at FROM json_to_record($document::json) AS fields (at timestamptz))"
    "(SELECT at FROM jsonb_populate_recordset(NULL::entry, jsonb_build_array($document)))"
    "(jsonb_populate_record(NULL::entry, replace($document::text, 'now', '\\u006eow')::jsonb)).at"
    "(populate_record(events, hstore('at', label))).at" "(events #= hstore(ARRAY['at', label, 'note', note])).at"
    "(SELECT at FROM XMLTABLE('/a' PASSING xmlelement(NAME a, xmlforest(label, note)) COLUMNS at timestamptz PATH 'label'))"
    "(ARRAY[label]::timestamptz[])[1]" "(concat('{\"', label, '\"}')::timestamptz[])[1]" "lower(concat('[', label, ',)')::tstzrange)"
    "(ROW(note, label)::entry).at" "(concat('(,', label, ')')::entry).at" "timestamptz(label)" "left(label, 20 + random()::int)::timestamptz"
    "(SELECT at FROM ranges WHERE ranges.customer_id = events.customer_id)")
run_sql "SHOW server_version_num"
((result < 170000)) || conversions+=("JSON_VALUE($document, '\$.at' RETURNING timestamptz)"
    "(SELECT at FROM JSON_TABLE($document, '\$' COLUMNS (at timestamptz)))")
for conversion in "${conversions[@]}" "parse_time(label)" "(label).timestamptz" "timestamptz_in(label::cstring, 0, -1)"; do
    assert_refusal "SELECT $conversion FROM events"
    assert_refusal BEGIN "SELECT now() FROM events" "DELETE FROM events WHERE $conversion < now() AND customer_id = 1"
    assert_sql "whether $conversion is now() on one shard" "t t" BEGIN "SELECT true FROM pg_sleep(0.02)" \
        "SELECT $conversion = now() FROM events WHERE customer_id = 1" COMMIT
done
assert_refusal "SELECT jsonb_populate_record(events, '{\"at\": \"now\"}') FROM events"
assert_refusal "SELECT '(,now)'::entry FROM events"
assert_refusal "SELECT at FROM converted_versions"
assert_refusal "SET app.time = now" "SELECT at FROM versions"
assert_refusal "ALTER TABLE events ALTER at TYPE timestamp USING label::timestamp"
assert_sql "count of rows of a policy and a view with other values" 2 "SET app.time = '2021-01-01'" "SELECT count(at) FROM version_days"
assert_sql "count of rows of a function without a text" 2 "SELECT count(add_day(at)) FROM events"

run_sql "UPDATE events SET label = '2020-01-01'"
for conversion in "${conversions[@]}"; do
    assert_sql "whether $conversion converts another text on two shards" "t t" "SELECT $conversion = at FROM events"
done
assert_sql "count of rows that are ordered by the name of a cast" 2 \
    "SELECT count(concat) FROM (SELECT concat('{', label, '}')::timestamptz[] FROM events ORDER BY concat) AS sorted"
assert_sql "rows of a set-returning operand" "2020-01-01 2020-01-01" "SELECT unnest(ARRAY[label])::date FROM events ORDER BY unnest"
assert_sql "count of rows of a constant document" 2 "SELECT count(*) FROM events WHERE at = (events #= 'at=>2020-01-01').at"
assert_sql "count of rows after a change of type" 2 "DROP VIEW ranges" "ALTER TABLE events ALTER label DROP DEFAULT, ALTER label TYPE date USING label::date" \
    "SELECT count(*) FROM events WHERE label = at"
