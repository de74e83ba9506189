#!/usr/bin/env bash
# The primary key is (id serial, day date), as a table that is partitioned by date needs it. An upsert supplies a key that exists
# on another shard, and its proposed row violates a second unique constraint on its own shard.
# Promise: sql.md "Generated keys": a key on another shard gives the ON CONFLICT action.
# Expected: the existing row is updated. Actual: 23505 of the second constraint.
# WITHOUT_TRIGGER=1 makes the second column of the key an integer.
. "$(dirname "$0")/../lib.sh"
day_type="date"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || day_type=integer
start_cluster <<<"CREATE TABLE events (customer_id bigint NOT NULL, id serial, day $day_type, name text, hits integer DEFAULT 0,
    PRIMARY KEY (id, day), UNIQUE (customer_id, name))"
day="'2020-01-01'"
[[ $day_type == date ]] || day=20200101
run_sql "INSERT INTO events VALUES (1, 1, $day, 'a'), (2, 2, $day, 'b')"
assert_sql_or_refusal "updated row" "1|1" \
    "INSERT INTO events VALUES (2, 1, $day, 'b') ON CONFLICT (id, day) DO UPDATE SET hits = events.hits + 1 RETURNING customer_id, hits"
echo "as expected"
