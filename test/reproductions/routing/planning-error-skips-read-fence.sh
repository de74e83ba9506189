#!/usr/bin/env bash
# Trigger: a router is cut off from the controllers during a cutover and a retirement. Another router then inserts a reference row.
# The first one runs reads that PostgreSQL evaluates before the plan starts: a STABLE function in a condition, which the planner calls for
# an estimate, and a parameter of a domain whose check reads that table. WITHOUT_TRIGGER=1 evaluates both in the select list.
# Expected: each read returns its row, or waits for the map. Actual: it fails with the error of the retired shard's rows, P0002 or 23514.
# shellcheck disable=SC2154 # proxiedrouter.bash assigns extra_dsn and proxy_pid.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
timeout_seconds=120
start_cluster --shards 1 --reference-table rates <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount int, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE rates (currency text PRIMARY KEY, rate int);
INSERT INTO invoices VALUES (1, 1, 10);
CREATE FUNCTION get_rate(code text) RETURNS int STABLE LANGUAGE plpgsql
    AS 'DECLARE result int; BEGIN SELECT rate INTO STRICT result FROM rates WHERE currency = code; RETURN result; END';
CREATE FUNCTION is_currency(text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM rates WHERE currency = $1)';
CREATE DOMAIN currency_code AS text CHECK (is_currency(VALUE));
SQL
start_move
start_proxied_router
invoice="invoices WHERE customer_id = 1 AND tenant_id = 1"
queries=("SELECT true FROM $invoice AND amount > get_rate('USD')" "SELECT \$1::currency_code = 'USD' \\bind USD")
[[ ! ${WITHOUT_TRIGGER:-} ]] || queries=("SELECT amount > get_rate('USD') FROM $invoice" "SELECT \$1::text::currency_code = 'USD' \\bind USD")
dsn=$extra_dsn run_sql "SELECT FROM $invoice"
run_query() { result=$("${psql_command[@]}" "$1" <<<"SET statement_timeout = '5s'; $2 \\g" 2>&1 | sed -n 1p); } # DSN SQL

suspend_process "$proxy_pid"
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "INSERT INTO rates VALUES ('USD', 3)"
stale_errors=()
for query in "${queries[@]}"; do
    run_query "$dsn" "$query"
    [[ $result == t ]] || fail_setup "the connected router returned $result for $query"
    run_query "$extra_dsn" "$query"
    [[ ! $result =~ P0002|23514 ]] || stale_errors+=("$result;")
done
((${#stale_errors[@]} == 0)) || report_fault "the row or a timeout" "${stale_errors[*]}"
