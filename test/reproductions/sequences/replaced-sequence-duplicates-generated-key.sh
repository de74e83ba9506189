#!/usr/bin/env bash
# Trigger: a migration gives a serial primary key a new sequence, which starts below the stored ids.
# Expected: 23505, as on one server, or unused ids. Actual: another shard stores an id again. WITHOUT_TRIGGER=1 starts the sequence at 1000.
. "$(dirname "$0")/../lib.sh"
start_value=1; [[ ! ${WITHOUT_TRIGGER:-} ]] || start_value=1000
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
run_sql "INSERT INTO invoices VALUES (1, 1), (2, 1), (3, 1), (4, 1)"
run_refusable_sql "CREATE SEQUENCE new_ids START $start_value" "ALTER TABLE invoices ALTER id SET DEFAULT nextval('new_ids')"
try_sql "INSERT INTO invoices (customer_id) VALUES (2)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "$result"
assert_sql "count of repeated ids" 0 "SELECT count(*) - count(DISTINCT id + 0) FROM invoices"
