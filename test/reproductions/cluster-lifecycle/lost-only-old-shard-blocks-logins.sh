#!/usr/bin/env bash
# Trigger: after the last cut, the only old shard goes down. It owns no range.
# Promise: a shard's outage does not delay the statements of other shards.
# Expected: clients log in, read and write, also through a restarted router. Actual: every login fails until `retire`.
# WITHOUT_TRIGGER=1 keeps the shard running.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
run_move
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then run_server_program pg_ctl stop -m immediate -D "$work_directory/server0/data" >/dev/null; fi
assert_sql "results" "1 51" "SELECT 1" "INSERT INTO invoices VALUES (51, 51)" "SELECT count(*) FROM invoices"
kill -KILL "$(get_cluster_status '.routers[0].pid')"
wait_until 30 is_sql_true "SELECT count(*) = 51 FROM invoices" || report_fault "a login after the router's restart" "$result"
