#!/usr/bin/env bash
# Trigger: a notification's payload has an ID or a Unix time that equals the OID which clients see for some table, index or type (2^30 to 2^31).
# Expected: the listener gets the payload unchanged. Actual: the router treats pg_notify as a catalog query, and replaces the number with a shard's OID.
# WITHOUT_TRIGGER=1 sends the next number.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id))"
run_sql "SELECT oid FROM pg_class WHERE relname = 'invoices'"
invoice_id=$((result + ${WITHOUT_TRIGGER:-0}))
open_client listener "$dsn"
query_client listener "LISTEN paid"
run_sql "SELECT pg_notify('paid', 'invoice_id=$invoice_id')"
has_notification() { query_client listener "SELECT"; [[ $result == *payload* ]]; }
wait_until 15 has_notification || fail_setup "no notification arrived within 15 s"
assert_equal payload "invoice_id=$invoice_id" "$(grep -oE 'invoice_id=[0-9]+' <<<"$result")"
