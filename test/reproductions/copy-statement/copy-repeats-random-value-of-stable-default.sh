#!/usr/bin/env bash
# Trigger: a column's default calls a STABLE function that appends gen_random_uuid() to a prefix from a reference table, and a COPY omits the column.
# Expected: 100 distinct tokens, as on one server. Actual: all rows get one token.
# WITHOUT_TRIGGER=1 uses INSERT instead of COPY. ON_ONE_SERVER=1 uses plain PostgreSQL.
. "$(dirname "$0")/../lib.sh"
schema="CREATE TABLE settings (id integer PRIMARY KEY, prefix text);
    INSERT INTO settings VALUES (1, 'inv_');
    CREATE FUNCTION generate_token() RETURNS text LANGUAGE sql STABLE AS 'SELECT prefix || gen_random_uuid() FROM public.settings';
    CREATE TABLE invoices (customer_id bigint, token text DEFAULT generate_token())"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]}; run_sql "$schema"; else start_cluster --reference-table settings <<<"$schema"; fi
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    run_sql "INSERT INTO invoices (customer_id) VALUES $(seq -f '(%g)' -s , 100)"
else
    seq 100 | "${psql_command[@]}" "$dsn" -c "COPY invoices (customer_id) FROM STDIN" || fail_setup "the COPY has failed"
fi
assert_sql "count of distinct tokens" 100 "SELECT count(DISTINCT token) FROM invoices"
