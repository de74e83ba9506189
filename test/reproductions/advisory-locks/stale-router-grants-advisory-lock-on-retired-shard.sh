#!/usr/bin/env bash
# Trigger: after the last cut, one router loses its connections to the controllers (a TCP proxy stops). The operator retires the old layout.
#   Two clients on different routers then ask for one advisory lock.
# Promise: guarantees.md 3 (a request on a stale map is refused or redirected); sql.md "Advisory locks".
# Expected: the second client gets f or an error. Actual: both hold the lock, one of them on the retired shard.
# WITHOUT_TRIGGER=1 keeps the proxy. Needs python3.
# shellcheck disable=SC2154 # lib.sh and proxiedrouter.bash assign result, proxy_pid and extra_dsn.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster <<<"CREATE TABLE counters (customer_id bigint, tenant_id bigint, total int)"
run_sql "INSERT INTO counters VALUES (1, 1, 0)"
start_proxied_router
run_move
sleep 1
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || kill "$proxy_pid"
run_pgrekey reshard retire --yes
sleep 1
open_client first "$dsn"; open_client second "$extra_dsn"
query_client first "SELECT pg_advisory_lock(7)"
query_client second "SET statement_timeout = '2s'" # The router holds the call until it has a newer map.
send_query second "SELECT pg_try_advisory_lock(7)"; read_result second
[[ $result != t ]] || report_fault "f or an error for a lock that another client holds" t
echo "as expected"
