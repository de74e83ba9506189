#!/usr/bin/env bash
# A session is read-only by default, and opens a transaction with BEGIN READ WRITE.
# Expected: nextval and DDL work in it. Actual: 25006, because the router never clears its own read-only flag.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, id bigserial)"
default_value=on
has_trigger || default_value=off
run_refusable_sql "SET default_transaction_read_only = $default_value" "BEGIN READ WRITE" "SELECT nextval('accounts_id_seq')" \
    "ALTER TABLE accounts ADD COLUMN note text" COMMIT
