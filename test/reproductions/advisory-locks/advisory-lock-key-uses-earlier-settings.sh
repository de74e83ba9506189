#!/usr/bin/env bash
# Trigger: a worker holds one advisory lock, switches to another tenant with SET search_path or SET LOCAL app.tenant_id,
#   and locks a key that it computes from that setting. A second client then tries the same key. No move or fault is needed.
# Promise: sql.md "Sessions" (settings follow the session; advisory locks work); guarantees.md "Differences from one server".
# Expected: the second client gets f. Actual: t. The worker's call succeeded, but it locked the previous tenant's key, or NULL.
# WITHOUT_TRIGGER=1 omits the worker's first lock.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY); CREATE SCHEMA tenant_b; CREATE TABLE tenant_b.accounts (customer_id bigint PRIMARY KEY)"
open_client worker "$dsn"
query_client worker "SET app.tenant_id = 1"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || query_client worker "SELECT pg_advisory_lock(42)"
query_client worker "BEGIN; SET LOCAL app.tenant_id = 2; SET LOCAL search_path = tenant_b"
query_client worker "SELECT pg_advisory_xact_lock(current_setting('app.tenant_id')::bigint)"
query_client worker "SELECT pg_advisory_xact_lock(hashtext(current_schema()))"
assert_sql "the second client's results for the worker's two keys:" "f f" "SET app.tenant_id = 2" "SET search_path = tenant_b" \
    "SELECT pg_try_advisory_xact_lock(current_setting('app.tenant_id')::bigint)" "SELECT pg_try_advisory_xact_lock(hashtext(current_schema()))"
echo "as expected"
