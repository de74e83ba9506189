#!/usr/bin/env bash
# Trigger: a router is cut off from the controllers during a cutover and a retirement. Another router then updates a
# reference row, and the first one runs a query whose only use of that table is in the function of an operator.
# Expected: the query returns the new value or fails. Actual: it returns the retired shard's value.
# WITHOUT_TRIGGER=1 calls the operator's function by its name.
# shellcheck disable=SC2154 # proxiedrouter.bash assigns extra_dsn and proxy_pid.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster --shards 1 --reference-table rates <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE rates (currency text PRIMARY KEY, rate int);
INSERT INTO rates VALUES ('EUR', 1);
CREATE FUNCTION convert_amount(int, text) RETURNS int STABLE LANGUAGE sql AS 'SELECT $1 * rate FROM rates WHERE currency = $2';
CREATE OPERATOR @* (LEFTARG = int, RIGHTARG = text, FUNCTION = convert_amount);
SQL
start_move
start_proxied_router
query="SELECT 100 @* 'EUR'"
[[ ! ${WITHOUT_TRIGGER:-} ]] || query="SELECT convert_amount(100, 'EUR')"
dsn=$extra_dsn run_refusable_sql "$query"

suspend_process "$proxy_pid"
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "UPDATE rates SET rate = 2"
assert_sql "the amount on the connected router" 200 "$query"
if dsn=$extra_dsn try_sql "SET statement_timeout = '2s'" "$query"; then assert_equal "the amount or an error:" 200 "$result"; fi
