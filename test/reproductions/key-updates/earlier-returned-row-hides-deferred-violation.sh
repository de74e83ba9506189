#!/usr/bin/env bash
# Trigger: a transaction changes an invoice's shard key and restores it. After its commit, another one violates a deferred foreign key on that shard.
# Expected: 23503, at COMMIT and at SET CONSTRAINTS. Actual: 40001, once for each router.
. "$(dirname "$0")/../lib.sh"
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE TABLE lines (customer_id bigint, id bigint, FOREIGN KEY (customer_id, id) REFERENCES invoices DEFERRABLE INITIALLY DEFERRED);
INSERT INTO invoices VALUES (1, 7);
SQL
for check_sql in COMMIT "SET CONSTRAINTS ALL IMMEDIATE"; do
    run_sql BEGIN "UPDATE invoices SET customer_id = 2" "UPDATE invoices SET customer_id = 1" COMMIT
    try_sql BEGIN "INSERT INTO lines VALUES (1, 8)" "$check_sql" && result=success
    assert_equal "for $check_sql the result" "ERROR 23503" "${result%%:*}"
done
