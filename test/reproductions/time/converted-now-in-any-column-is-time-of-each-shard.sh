#!/usr/bin/env bash
# Trigger: a write converts the text 'now' and stores it in a part of a value, in a reference table, through an evaluated INSERT or at the commit.
# Expected: the transaction's time, or a refusal if the transaction already has another. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans --assume-colocated convert_label <<'SQL'
CREATE DOMAIN exact_time AS timestamptz;
CREATE TYPE period AS RANGE (subtype = timestamp);
CREATE TYPE entry AS (label text, times exact_time[]);
CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', stored_at timestamptz, times timestamptz[], during tstzrange,
    periods period_multirange, entry entry, exact exact_time, time_of_day time);
INSERT INTO events VALUES (1), (2);
CREATE TABLE plans (name text PRIMARY KEY, label text DEFAULT 'now', times timestamptz[]);
INSERT INTO plans VALUES ('a');
CREATE TABLE copies (customer_id bigint, stored_at timestamptz);
CREATE TABLE deferred (customer_id bigint, label text DEFAULT 'now');
CREATE FUNCTION convert_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('INSERT INTO copies VALUES (%s, %L)', NEW.customer_id, NEW.label);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER convert_label AFTER INSERT ON deferred INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION convert_label();
SQL
assert_refusal() { # LABEL SQL...
    try_sql "${@:2}" && result="success"
    [[ $result == "ERROR 0A000"*"would get the time of one shard"* ]] || report_fault "a refusal of $1" "$result"
}
format_conversion() { echo "(json_populate_record($1, json_build_object('$2', $3))).$2"; } # TABLE COLUMN TEXT
for date_style in ISO Postgres German; do
    for assignment in "times ARRAY[label]" "during concat('[',label,',)')" "periods concat('{[',label,',)}')" \
        "entry json_build_object('times',ARRAY[label])" "exact label" "time_of_day label"; do
        column=${assignment% *}
        update="UPDATE events SET $column = $(format_conversion events "$column" "${assignment#* }") WHERE customer_id"
        assert_refusal "column $column under DateStyle $date_style" "SET DateStyle = $date_style" BEGIN "$update = 1" "$update = 2" COMMIT
    done
done
update="UPDATE events SET stored_at = $(format_conversion events stored_at label) WHERE customer_id = 1"
read_time="SELECT FROM events WHERE stored_at = now()"
assert_refusal "the last statement of an implicit transaction" "$read_time; $update"
assert_refusal "a write after a rollback to a savepoint" BEGIN "$read_time" "SAVEPOINT s" "UPDATE events SET label = lower(label)" "ROLLBACK TO s" "$update"

update="UPDATE plans SET times = $(format_conversion plans times 'ARRAY[label]')"
assert_refusal "a reference table" BEGIN "$read_time" "$update" COMMIT
assert_sql "whether a reference table has now()" t BEGIN "$update" "SELECT times[1] = now() FROM plans" COMMIT

insert="INSERT INTO copies SELECT 3 - customer_id, $(format_conversion events stored_at label) FROM events"
assert_refusal "an evaluated insert from two shards" "$insert"
assert_sql "whether an evaluated insert has now()" t BEGIN "$insert WHERE customer_id = 1" "SELECT stored_at = now() FROM copies" ROLLBACK

assert_refusal "deferred triggers on two shards" "INSERT INTO deferred VALUES (1), (2)"
assert_refusal "a deferred trigger after now()" BEGIN "$read_time" "INSERT INTO deferred VALUES (1)" COMMIT
assert_sql "whether SET CONSTRAINTS decides now()" t BEGIN "INSERT INTO deferred VALUES (1)" "SET CONSTRAINTS ALL IMMEDIATE" \
    "SELECT stored_at = now() FROM copies" ROLLBACK
assert_sql "count of rows of deferred triggers" 3 "INSERT INTO deferred VALUES (1)" "INSERT INTO deferred VALUES (1, '2020-01-01'), (2, '2020-01-01')" \
    "SELECT count(*) FROM copies"
