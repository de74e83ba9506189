#!/usr/bin/env bash
# Trigger: pg_dump exports rows under transfers on several shards, before a move and with half of its ranges moved.
# Expected: each dump restores on one server with balances that add up, and with a sequence above every ID. Actual: rows were refused with 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_server 0
start_cluster --assume-unique all --reference-table currencies <<SQL
$account_schema
CREATE TABLE currencies (code text PRIMARY KEY, rate float8);
CREATE TABLE events (customer_id bigint, tenant_id bigint, day date, PRIMARY KEY (customer_id, tenant_id, day)) PARTITION BY RANGE (day);
CREATE TABLE events_2026 PARTITION OF events FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
SQL
create_accounts
run_sql "INSERT INTO currencies VALUES ('EUR', 0.1)" "INSERT INTO events VALUES (1, 1, '2026-02-03'), (2, 2, '2026-04-05')" \
    "INSERT INTO marks VALUES (1, 1), (2, 2), (2, 3), (2, 4), (2, 5)" "ALTER TABLE marks ADD note text"
start_transfers
assert_dump() { # DATABASE [PG_DUMP_FLAGS...]
    PGOPTIONS='-c datestyle=SQL,DMY' assert_program_success pg_dump --no-owner --no-acl --file "$work_directory/dump.sql" "${@:2}" "$dsn"
    dsn=${admin_dsns[0]} run_sql "CREATE DATABASE $1"
    local dsn=${admin_dsns[0]/shop/$1}
    assert_program_success psql -v ON_ERROR_STOP=1 --file "$work_directory/dump.sql" "$dsn"
    assert_sql "the rows of $1" "40|40000 0.1 2026-02-03,2026-04-05 5|t" "SELECT count(*), sum(balance) FROM accounts" "SELECT rate FROM currencies" \
        "SELECT string_agg(day::text, ',' ORDER BY day) FROM events" "SELECT count(*), max(id) < nextval('marks_id_seq') FROM marks"
}
assert_dump before_move
assert_dump with_inserts --inserts
start_move --shards 2 --assume-unique all
run_pgrekey reshard cutover --percent 50
assert_dump in_move
stop_transfers
