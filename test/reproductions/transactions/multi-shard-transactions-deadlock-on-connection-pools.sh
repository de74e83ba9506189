#!/usr/bin/env bash
# Trigger: 300 clients each update six rows of their own customer in a transaction. After the cutover those rows are on three shards.
# Expected: no error, as before the cutover, because no two clients share a row. Actual: all stop for 10 s, and many get 53300.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<'SQL'
CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO accounts SELECT customer_id, tenant_id, 0 FROM generate_series(0, 299) customer_id, generate_series(1, 100) tenant_id;
SQL
{
    echo "BEGIN;"
    for _ in {1..6}; do
        echo '\set tenant_id random(1, 100)'
        echo "UPDATE accounts SET balance = balance + 1 WHERE customer_id = :client_id AND tenant_id = :tenant_id;"
    done
    echo "COMMIT;"
} >"$work_directory/load.sql"
start_move --shards 3
if has_trigger; then assert_pgrekey reshard cutover; fi
assert_no_load_error 300
