#!/usr/bin/env bash
# Trigger: during a move (no cut is needed), an invoice of a category is inserted. The next transaction deletes the invoice and then the category,
# a reference row whose foreign key is DEFERRABLE INITIALLY DEFERRED, and commits 0.5 s later. No fault, and no lag but the usual one.
# Promise: guarantees.md 2 ("A write's row count and its constraint errors are reads too").
# Expected: COMMIT succeeds, or fails with 40001. Actual: 23503, "still referenced from table invoices", from a follower row.
# WITHOUT_TRIGGER=1 waits 1 s after the INSERT.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table categories <<'SQL'
CREATE TABLE categories (code int PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, category int REFERENCES categories DEFERRABLE INITIALLY DEFERRED,
    PRIMARY KEY (customer_id, tenant_id));
INSERT INTO categories SELECT generate_series(1, 10);
SQL
start_move --shards 1
open_client application "$dsn"
for code in {1..10}; do
    query_client application "INSERT INTO invoices VALUES ($code, $code, $code)"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || sleep 1
    query_client application "BEGIN; DELETE FROM invoices WHERE customer_id = $code AND tenant_id = $code; DELETE FROM categories WHERE code = $code"
    sleep 0.5
    send_query application COMMIT; read_result application
    [[ -z $result || $result == 'ERROR 40001'* ]] || report_fault "success of COMMIT $code" "$result"
done
