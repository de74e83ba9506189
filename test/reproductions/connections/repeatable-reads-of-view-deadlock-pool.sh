#!/usr/bin/env bash
# Trigger: with default_transaction_isolation = 'repeatable read', 150 clients run a read of 2 s on a view that their router has not used yet.
# Expected: every read succeeds within a few seconds, as it does at READ COMMITTED.
# Actual: the reads hold all 48 connections of a shard while each waits for a second one to confirm the view's definition, and get 53300.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/load.bash"

start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint NOT NULL DEFAULT 1);
CREATE VIEW open_invoices AS SELECT * FROM invoices WHERE total > 0;
INSERT INTO invoices SELECT generate_series(0, 149);
SQL
write_script read 'SELECT total, pg_sleep(2) FROM open_invoices WHERE customer_id = :client_id;'
[[ ${WITHOUT_TRIGGER:-} ]] || export PGOPTIONS='-c default_transaction_isolation=repeatable\ read'
assert_load_succeeds "every read to succeed" -c 150 -t 1 -f read.sql
