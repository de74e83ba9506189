#!/usr/bin/env bash
# Trigger: a COPY without rows omits a column whose STABLE default raises an error, because a reference table is still empty.
# Expected: COPY 0, as on one server. Actual: the default's error. WITHOUT_TRIGGER=1 fills the reference table. ON_ONE_SERVER=1 uses plain PostgreSQL.
. "$(dirname "$0")/../lib.sh"
schema="CREATE TABLE rates (id integer PRIMARY KEY, rate integer);
    CREATE FUNCTION get_rate() RETURNS integer LANGUAGE plpgsql STABLE AS
        'DECLARE result integer; BEGIN SELECT rate INTO STRICT result FROM public.rates; RETURN result; END';
    CREATE TABLE invoices (customer_id bigint, rate integer DEFAULT get_rate())"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]}; run_sql "$schema"; else start_cluster --reference-table rates <<<"$schema"; fi
[[ ! ${WITHOUT_TRIGGER:-} ]] || run_sql "INSERT INTO rates VALUES (1, 1)"
assert_sql "row count after an empty COPY" 0 "COPY invoices (customer_id) FROM STDIN" "SELECT count(*) FROM invoices" </dev/null
