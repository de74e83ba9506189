#!/usr/bin/env bash
# Trigger: rows are updated and deleted in tables with a composite key, a deferrable key or only an index, for types with unusual equalities.
# Expected: both streams change exactly those rows, so every verification passes.
. "$(dirname "$0")/../lib.sh"
# Each entry has a type and three unequal values.
samples=(
    "text||a|A" "text COLLATE caseless||a|B" "char(3)||a|b" "numeric|NaN|1.0|2.00" "float8|NaN|-0|Infinity" "interval|24:00|2 days|1 mon"
    "citext||a|B" "mood|low|mid|high" "mood_domain|low|mid|high" "pair|(,)|(1,)|(1,2)" "pair_domain|(,)|(1,)|(1,2)" "int[]|{}|{NULL}|[0:0]={1}"
    "array_domain|{}|{NULL}|{1}" "varchar[]|{}|{a}|{A}" "int4range|empty|(,)|[1,2]" "range_domain|empty|(,)|[1,2]" "jsonb|null|[]|1.0"
    "cidr|10.0.0.0/8|10.0.0.0/16|::/0" "bit(2)|00|01|10" "bytea||a|b" "timetz|01:00+00|02:00+01|03:00+00" "ltree||a|a.b"
)
schema="CREATE EXTENSION citext; CREATE EXTENSION ltree;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TYPE mood AS ENUM ('low', 'mid', 'high'); CREATE TYPE pair AS (first int, second int);
    CREATE DOMAIN mood_domain AS mood; CREATE DOMAIN pair_domain AS pair;
    CREATE DOMAIN array_domain AS int[]; CREATE DOMAIN range_domain AS int4range;"
tables=()
for sample_index in "${!samples[@]}"; do
    IFS='|' read -r type_name first second third <<<"${samples[sample_index]}"
    columns="customer_id bigint NOT NULL, tenant_id bigint NOT NULL, value $type_name, step int"
    key="PRIMARY KEY (customer_id, tenant_id, value)"
    schema+="CREATE TABLE keyed_$sample_index ($columns, $key); CREATE TABLE deferred_$sample_index ($columns, $key DEFERRABLE);
        CREATE TABLE keyless_$sample_index ($columns); CREATE INDEX ON keyless_$sample_index (value);
        INSERT INTO keyless_$sample_index VALUES (1, 1, NULL, 1), (1, 1, NULL, 2), (1, 1, NULL, 2);"
    for table in {keyed,deferred,keyless}_"$sample_index"; do
        tables+=("$table")
        schema+="INSERT INTO $table VALUES (1, 1, '$first', 1), (1, 1, '$second', 2), (1, 1, '$third', 3);"
    done
done
change_rows() {
    local table statements=()
    for table in "${tables[@]}"; do statements+=("UPDATE $table SET step = step - 1" "DELETE FROM $table WHERE step = 0"); done
    run_sql "${statements[@]}"
}
start_cluster --shards 1 <<<"$schema"
start_move --shards 1
change_rows
assert_pgrekey reshard cutover
change_rows
assert_pgrekey reshard verify
assert_sql "the number of remaining rows" "${#tables[@]}" "SELECT 0 $(printf '+ (SELECT count(*) FROM %s WHERE tenant_id = 1)' "${tables[@]}")"
