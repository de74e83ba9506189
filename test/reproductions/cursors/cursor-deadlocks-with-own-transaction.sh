#!/usr/bin/env bash
# A transaction reads through a cursor and updates the rows. Between the two, the administrator starts VACUUM FULL on each shard, as docs/sql.md advises.
# Expected: the UPDATE runs at once, as on PostgreSQL. Actual: it runs on a second connection and waits behind VACUUM FULL,
# which waits for the cursor's connection. No server sees the cycle, so the table stays blocked for every client.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20), (2, 1, 30), (2, 2, 40)"
run_python_client update_cursor_rows_during_vacuum_full "$dsn" $(get_primary_dsns current)
[[ $result != "no reply" ]] || report_fault "a reply to the UPDATE within 20 s" "$result"
