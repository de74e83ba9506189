#!/usr/bin/env bash
# Trigger: a column's default reads a reference table. It is replaced directly on the attached shard, and a later COPY omits the column.
# Expected: the new default 7, at most after one 40001. Actual: the COPY succeeds, and stores the value 1 of the former default.
# WITHOUT_TRIGGER=1 replaces the default through the router.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_flags+=(--reference-table rates)
attach_servers 0 <<'SQL'
CREATE TABLE rates (id integer PRIMARY KEY, rate integer);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION get_rate() RETURNS integer LANGUAGE sql STABLE AS 'SELECT rate FROM public.rates';
CREATE TABLE invoices (customer_id bigint, id bigint, rate integer DEFAULT get_rate());
SQL
copy_invoice() { result=$("${psql_command[@]}" "$dsn" -c "COPY invoices (customer_id, id) FROM STDIN CSV" <<<"1,$1" 2>&1); } # ID
copy_invoice 1 || fail_setup "COPY: $result"
migration_dsn=${admin_dsns[0]}
[[ ! ${WITHOUT_TRIGGER:-} ]] || migration_dsn=$dsn
dsn=$migration_dsn run_sql "ALTER TABLE invoices ALTER rate SET DEFAULT 7"
copy_invoice 2 || { [[ $result == *40001* ]] && copy_invoice 2; } || report_fault "a COPY, at most after one 40001" "$result"
assert_sql "the rate of the later COPY" 7 "SELECT rate FROM invoices WHERE customer_id = 1 AND id = 2"
