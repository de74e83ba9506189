#!/usr/bin/env bash
# An upsert on the generated key (id, created_at) has a timestamptz constant without an offset. The key is on another shard,
# and the proposed row, which PostgreSQL never inserts, equals another row in a second unique constraint.
# Promise: sql.md "Generated keys". Expected: the update of the row with that key. Actual: 23505 for the second constraint.
# WITHOUT_TRIGGER=1 adds the offset.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (id bigserial, created_at timestamptz, customer_id bigint, name text, hit_count integer,
    PRIMARY KEY (id, created_at), UNIQUE (customer_id, name))"
run_sql "INSERT INTO events VALUES (1, '2020-02-01 10:00+00', 1, 'a', 0), (2, '2020-02-01 10:00+00', 2, 'b', 0)"
offset=''
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || offset=+00
assert_sql_or_refusal "the updated row" "1|1" "INSERT INTO events VALUES (1, '2020-02-01 10:00:00$offset', 2, 'b', 0)
    ON CONFLICT (id, created_at) DO UPDATE SET hit_count = events.hit_count + 1 RETURNING customer_id, hit_count"
action="ON CONFLICT (id, created_at) DO UPDATE SET hit_count = events.hit_count + 1 RETURNING customer_id, hit_count"
assert_sql "the row in another time zone" "1|2" "SET timezone = 'Asia/Tokyo'" \
    "INSERT INTO events VALUES (1, 'Feb 1 2020 19:00'::timestamptz, 2, 'b', 0) $action"
assert_sql "the other row" "2|1" "INSERT INTO events VALUES (2, '2020-02-01 10:00', 1, 'a', 0) $action"
echo "as expected"
