#!/usr/bin/env bash
# Trigger: a column's default reads a reference table, which another client updates between two batches of one COPY.
# Expected: all rows have one rate, as on one server. Actual: each batch has its own snapshot. WITHOUT_TRIGGER=1 omits the update.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table rates <<'SQL'
CREATE TABLE rates (id integer PRIMARY KEY, rate integer);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION get_rate() RETURNS integer LANGUAGE sql STABLE AS 'SELECT rate FROM rates';
CREATE TABLE invoices (customer_id bigint, note text, rate integer DEFAULT get_rate());
SQL
shard_dsn=$(get_primary_dsns current)
print_rows() { seq -f "%g,$(printf '%01000d' 0)" "$1"; } # ROW_COUNT
{
    print_rows 20000
    dsn=$shard_dsn wait_until 30 is_sql_true "SELECT pg_relation_size('public.invoices') > 0"
    [[ ${WITHOUT_TRIGGER:-} ]] || run_sql "UPDATE rates SET rate = 2"
    print_rows 1
} | "${psql_command[@]}" "$dsn" -c "COPY invoices (customer_id, note) FROM STDIN CSV" >/dev/null || fail_setup "the COPY has failed"
assert_sql "count of rates" 1 "SELECT count(DISTINCT rate) FROM invoices"
