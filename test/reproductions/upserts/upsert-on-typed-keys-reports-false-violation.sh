#!/usr/bin/env bash
# Trigger: an upsert names a generated key with columns of many types, in a partition with another order of columns. Its proposed row
# belongs to another shard, and violates a foreign key there.
# Expected: the conflicting row is updated. Actual: 23503. WITHOUT_TRIGGER=1 proposes the row's own shard key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE customers (customer_id bigint PRIMARY KEY);
INSERT INTO customers VALUES (1);
CREATE TABLE events (id bigserial, customer_id bigint NOT NULL REFERENCES customers, at timestamptz, local_at timestamp, price numeric,
    is_open boolean, digest bytea, code char(3), hits int DEFAULT 0, PRIMARY KEY (id, at, local_at, price, is_open, digest, code)) PARTITION BY RANGE (at);
CREATE TABLE early_events (hits int DEFAULT 0, code char(3) NOT NULL, digest bytea NOT NULL, is_open boolean NOT NULL, price numeric NOT NULL,
    local_at timestamp NOT NULL, at timestamptz NOT NULL, customer_id bigint NOT NULL, id bigint NOT NULL DEFAULT nextval('events_id_seq'));
ALTER TABLE events ATTACH PARTITION early_events FOR VALUES FROM (MINVALUE) TO ('2000-01-01');
CREATE TABLE late_events PARTITION OF events DEFAULT;
SQL
customer_id=2; has_trigger || customer_id=1
values="'1999-01-02 03:04:05.000006+02', '2020-01-02 03:04:05.5', 1.50, false, '\\x00ff', 'ab'"
run_sql "INSERT INTO events VALUES (7, 1, $values)"
assert_sql "updated row" "1|1" "SET TimeZone = 'Asia/Tokyo'" "SET DateStyle = 'German'" "INSERT INTO events VALUES (7, $customer_id, $values)
    ON CONFLICT ON CONSTRAINT events_pkey DO UPDATE SET hits = events.hits + 1 RETURNING customer_id, hits"
