#!/usr/bin/env bash
# Trigger: a STABLE trigger reads a reference table, which another client updates between two batches of one COPY.
# Expected: all rows have one rate, as on one server. Actual: each batch has its own snapshot. WITHOUT_TRIGGER=1 omits the update.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table rates <<'SQL'
CREATE TABLE rates (id integer PRIMARY KEY, rate integer);
INSERT INTO rates VALUES (1, 1);
CREATE TABLE invoices (customer_id bigint, note text, rate integer);
CREATE FUNCTION set_rate() RETURNS trigger LANGUAGE plpgsql STABLE AS 'BEGIN NEW.rate := (SELECT rate FROM rates); RETURN NEW; END';
CREATE TRIGGER set_rate BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_rate();
SQL
shard_dsn=$(get_primary_dsns current)
print_rows() { seq -f "%g,$(printf '%01000d' 0)" "$1"; } # ROW_COUNT
{
    print_rows 40000
    # The table is then larger than one batch, so the first batch has ended.
    dsn=$shard_dsn wait_until 60 is_sql_true "SELECT pg_relation_size('public.invoices') > 20e6"
    [[ ${WITHOUT_TRIGGER:-} ]] || run_sql "UPDATE rates SET rate = 2"
    print_rows 1
} | "${psql_command[@]}" "$dsn" -c "COPY invoices (customer_id, note) FROM STDIN CSV" >/dev/null || fail_setup "the COPY has failed"
assert_sql "count of rates" 1 "SELECT count(DISTINCT rate) FROM invoices"
