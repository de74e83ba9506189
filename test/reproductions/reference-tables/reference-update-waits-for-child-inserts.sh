#!/usr/bin/env bash
# Trigger: an update of a reference row assigns only a column that is not unique, while an open transaction has inserted
# a sharded row that refers to it. No move is running.
# Expected: as on one server, neither waits for the other. Actual: the update waits for the transaction, and the two deadlock.
# WITHOUT_TRIGGER=1 gives the invoices another currency.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table currencies <<'SQL'
CREATE TABLE currencies (code text PRIMARY KEY, rate numeric);
INSERT INTO currencies VALUES ('EUR', 1), ('USD', 1);
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, currency text REFERENCES currencies);
SQL
currency=EUR
[[ ! ${WITHOUT_TRIGGER:-} ]] || currency=USD
for customer_id in 1 2; do
    open_client "$customer_id" "$dsn"
    query_client "$customer_id" "BEGIN; INSERT INTO invoices (customer_id, currency) VALUES ($customer_id, '$currency')"
    assert_sql "the new rate" 2 "SET lock_timeout = '3s'" "UPDATE currencies SET rate = 2 WHERE code = 'EUR' RETURNING rate"
    query_client "$customer_id" COMMIT
done
