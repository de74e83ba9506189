#!/usr/bin/env bash
# Trigger: after SET LOCAL timezone, an upsert on the generated key (id, created_at) has a time without an offset. The key is on another shard,
# and the proposed row equals another row in a second unique constraint. Expected: the update of the row with that key. Actual: 23505.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (id bigserial, created_at timestamptz, customer_id bigint, name text, hit_count integer,
    PRIMARY KEY (id, created_at), UNIQUE (customer_id, name))"
run_sql "INSERT INTO events VALUES (1, '2020-02-01 10:00+00', 1, 'a', 0), (2, '2020-02-01 10:00+00', 2, 'b', 0)"
action="ON CONFLICT (id, created_at) DO UPDATE SET hit_count = events.hit_count + 1 RETURNING customer_id, hit_count"
assert_sql "the updated row" "1|1" BEGIN "SET LOCAL timezone = 'Asia/Tokyo'" "INSERT INTO events VALUES (1, '2020-02-01 19:00', 2, 'b', 0) $action" COMMIT
assert_sql "the row after a write" "1|2" BEGIN "UPDATE events SET hit_count = 0 WHERE customer_id = 2" "SET LOCAL DateStyle = 'SQL, DMY'" \
    "SET LOCAL timezone = 'Asia/Tokyo'" "INSERT INTO events VALUES (1, '01/02/2020 19:00', 2, 'b', 0) $action" COMMIT
assert_sqlstate_or_refusal "another time" 23505 BEGIN "SET LOCAL timezone = 'Asia/Tokyo'" \
    "INSERT INTO events VALUES (1, '2020-02-01 10:00', 2, 'b', 0) $action"
