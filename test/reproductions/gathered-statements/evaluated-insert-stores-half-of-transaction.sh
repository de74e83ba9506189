#!/usr/bin/env bash
# Trigger: an INSERT has a subquery on several shards, and calls a STABLE function that reads a reference table. Meanwhile another
# transaction changes the rate in the reference table and the converted totals of the invoices together. No move is running.
# Expected: each inserted row has the rate and the total of one state, or the INSERT is refused.
# Actual: the router evaluates the subquery first, and the INSERT then takes a later snapshot. It stores the old total with the new rate.
# WITHOUT_TRIGGER=1 reads the rate by a subquery instead of the function.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table currencies <<'SQL'
CREATE TABLE currencies (code text PRIMARY KEY, rate bigint NOT NULL);
INSERT INTO currencies VALUES ('EUR', 1);
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, total bigint NOT NULL, converted_total bigint NOT NULL);
CREATE TABLE statements (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, converted_total bigint, rate bigint);
CREATE FUNCTION get_rate(currency_code text) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT rate FROM currencies WHERE code = currency_code';
SQL
run_sql "INSERT INTO invoices (customer_id, total, converted_total) VALUES (1, 40, 40), (2, 60, 60)"
rate_sql="get_rate('EUR')"
[[ ! ${WITHOUT_TRIGGER:-} ]] || rate_sql="(SELECT rate FROM currencies WHERE code = 'EUR')"
insert_sql="INSERT INTO statements (customer_id, converted_total, rate) VALUES (1, (SELECT sum(converted_total) FROM invoices), $rate_sql)"
run_refusable_sql "$insert_sql"
run_load() { printf '%s;\n' "$@" | "$POSTGRES_BIN/pgbench" -n -T 10 --max-tries 10 -f - "$dsn" &>>"$work_directory/pgbench.log"; } # SQL...
run_load BEGIN "UPDATE currencies SET rate = rate + 1" "UPDATE invoices SET converted_total = converted_total + total" COMMIT &
writer_pid=$!
run_load "$insert_sql" && wait "$writer_pid" || fail_setup "pgbench: $(grep -m 1 -i error "$work_directory/pgbench.log")"
is_sql_true "SELECT count(DISTINCT rate) > 20 FROM statements" || fail_setup "the inserts have seen at most 20 rates: $result"
assert_sql "count of rows whose total and rate belong to different states" 0 "SELECT count(*) FROM statements WHERE converted_total <> 100 * rate"
