#!/usr/bin/env bash
# Trigger: a customer has rows on 8 new shards. Statements give its old key and an id whose shard the router does not know.
# Expected: right answers between the cuts and after them, and one fenced read for each row. Actual: a read probes half of the shards.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
SQL
run_sql "INSERT INTO invoices SELECT lpad(i::text, 32, '0')::uuid, 1, i, i FROM generate_series(1, 400) i"
format_condition() { printf "customer_id = 1 AND id = '%032d'" "$1"; } # ROW_NUMBER
assert_rows() { # FIRST_ROW_NUMBER; reads 10 rows, updates 10 others, and reads an absent row twice
    local number
    for ((number = $1; number < $1 + 20; number += 2)); do
        assert_sql "the total of row $number" "$number" "SELECT total FROM invoices WHERE $(format_condition "$number")"
        assert_sql "the updated total" "$((number + 1001))" "UPDATE invoices SET total = total + 1000 WHERE $(format_condition $((number + 1))) RETURNING total"
    done
    for number in 1 2; do assert_sql "the absent row" "" "SELECT total FROM invoices WHERE $(format_condition $(($1 + 1000)))"; done
}
start_move --shards 8
assert_pgrekey reshard cutover --percent 80
assert_rows 1
assert_pgrekey reshard cutover
assert_rows 21
run_sql "INSERT INTO invoices SELECT lpad(i::text, 32, '0')::uuid, 1, i, i FROM generate_series(501, 540) i"
run_on_layout target "CREATE SEQUENCE pgrekey.read_count; GRANT ALL ON pgrekey.read_count TO PUBLIC;
    ALTER FUNCTION pgrekey.assert_readable RENAME TO uncounted_assertion;
    CREATE FUNCTION pgrekey.assert_readable(bigint, integer, varbit) RETURNS boolean LANGUAGE plpgsql STABLE
    AS 'BEGIN RETURN nextval(''pgrekey.read_count'') > 0 AND pgrekey.uncounted_assertion(\$1, \$2, \$3); END'"
for number in {501..540}; do assert_sql "the total of row $number" "$number" "SELECT total FROM invoices WHERE $(format_condition "$number")"; done
read_count=0
for shard_dsn in $(get_primary_dsns target); do
    dsn=$shard_dsn run_sql "SELECT nextval('pgrekey.read_count') - 1"
    ((read_count += result)) || true
done
echo "$read_count fenced reads" >&2
# A search that times out on a busy machine adds a fan-out.
((read_count >= 40 && read_count <= 64)) || report_fault "40 to 64 fenced reads for 40 rows" "$read_count"
