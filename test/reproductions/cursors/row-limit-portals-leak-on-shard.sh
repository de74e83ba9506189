#!/usr/bin/env bash
# A transaction that has written runs 10,000 reads with a row limit that return fewer rows, as asyncpg's fetchrow or JDBC with a fetch size do.
# Expected: the shard's backend stays at a few MB, as on PostgreSQL. Actual: each read leaves an open portal of 50 kB there, 500 MB in all.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20)"
run_python_client measure_backend_growth "$dsn"
((result < 50)) || report_fault "the backend to grow by less than 50 MB" "$result MB"
