#!/usr/bin/env bash
# A trigger of a reference table inserts a row for each customer, and supplies the same value of its generated key.
# Promise: sql.md "Generated keys". Expected: 23505, as on PostgreSQL. Actual: each shard stores the value.
# WITHOUT_TRIGGER=1 has both customers on one shard.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans --assume-colocated create_offers <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, step int);
CREATE TABLE customers (customer_id bigint);
CREATE TABLE offers (id bigserial PRIMARY KEY, customer_id bigint);
CREATE FUNCTION create_offers() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO offers (id, customer_id) SELECT NEW.id + NEW.step * customer_id, customer_id FROM customers; RETURN NULL; END';
CREATE TRIGGER create_offers AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION create_offers();
SQL
second_customer_id=2
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || second_customer_id=1
run_sql "INSERT INTO customers VALUES (1), ($second_customer_id)"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_sql "INSERT INTO plans VALUES (10, 1)"
open_client application "$dsn"
send_query application "INSERT INTO plans VALUES (100, 0)"; read_result application
[[ $result == 'ERROR 23505'* ]] || report_fault "SQLSTATE 23505" "${result:-success}"
echo "as expected"
