#!/usr/bin/env bash
# Trigger: between the snapshots of a read, a value of a key under --assume-unique leaves one shard and is inserted on the other.
# Expected: each kind of read has the value once, and rows that really violate the assumption stay readable. Actual: twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-unique all <<'SQL'
CREATE TABLE users (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, email text, is_deleted boolean DEFAULT false);
CREATE UNIQUE INDEX ON users (lower(email)) WHERE NOT is_deleted;
CREATE VIEW user_ids AS SELECT id, customer_id FROM users;
SQL
run_sql "INSERT INTO users VALUES (1, 1), (2, 2)"
early_dsn=$(find_row_shard current "SELECT FROM users WHERE id = 1") late_dsn=$(find_row_shard current "SELECT FROM users WHERE id = 2")
open_fan_out_clients
assert_read() { # EXPECTED READ_SQL [WRITE_SQL]
    query_client writer "DELETE FROM users WHERE id > 2; INSERT INTO users VALUES (7, 1, 'a')"
    read_around_writes "$2" "${3:-DELETE FROM users WHERE id = 7 AND customer_id = 1; INSERT INTO users VALUES (7, 2)}"
    assert_equal "for $2 the result" "$1" "$result"
}
assert_read 2 "SELECT customer_id AS marker FROM users WHERE id = 7"
assert_read "1 2 7" "SELECT id AS marker FROM user_ids ORDER BY id LIMIT 10"
assert_read 1 "SELECT count(*) AS marker FROM users WHERE id = 7"
assert_read 1 "SELECT count(*) AS marker FROM users WHERE id BETWEEN 7 AND 7"
assert_read "7|1" "SELECT id, count(*) AS marker FROM users WHERE id > 2 GROUP BY id"
assert_read "7|2" "SELECT DISTINCT id AS marker, customer_id FROM users WHERE id > 2"
assert_read "7|1" "SELECT id, row_number() OVER () FROM users AS marker WHERE id > 2"
assert_read A "SELECT email AS marker FROM users WHERE lower(email) = 'a' AND NOT is_deleted" \
    "UPDATE users SET is_deleted = true WHERE id = 7 AND customer_id = 1; INSERT INTO users VALUES (8, 2, 'A')"
assert_sql "the violating rows" "1 2" "INSERT INTO users VALUES (1, 2)" "SELECT customer_id FROM users WHERE id = 1 ORDER BY 1"
