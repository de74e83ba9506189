#!/usr/bin/env bash
# Trigger: the operator creates a sequence on each attached shard, and gives each shard its own values some seconds later, as release 0.3.0 told them to.
# SCHEME=bounds uses intervals instead of remainders. WITHOUT_TRIGGER=1 sends both statements in one transaction.
# Promise: detach "restores the schema and the sequences' scheme".
# Expected: all values differ. Actual: after detach both shards count by 1, and one restarts at 1. With SCHEME=bounds, detach fails with 22023.
. "$(dirname "$0")/../lib.sh"
format_scheme() { # SHARD_INDEX
    local first_value=$(($1 * 1000000 + 1))
    if [[ ${SCHEME:-} == bounds ]]; then echo "ALTER SEQUENCE numbers MINVALUE $first_value MAXVALUE $((first_value + 999999)) START $first_value RESTART"
    else echo "ALTER SEQUENCE numbers INCREMENT 2 START $(($1 + 1)) RESTART"; fi
}
values=''
draw_values() {
    local index
    for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SELECT nextval('numbers') FROM generate_series(1, 10)"; values+=" $result"; done
}
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers; ${WITHOUT_TRIGGER:+$(format_scheme $index)}"; done
dsn=${admin_dsns[0]} wait_until 12 is_sql_true "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = 'numbers'" || true
sleep 1
for index in 0 1; do [[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$(format_scheme $index)"; done
draw_values
assert_pgrekey cluster detach --yes
draw_values
assert_equal "count of repeated values" 0 "$(tr ' ' '\n' <<<"$values" | sort | uniq -d | wc -l)"
