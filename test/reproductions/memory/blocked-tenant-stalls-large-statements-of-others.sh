#!/usr/bin/env bash
# Trigger: a router has a memory budget of 512 MiB. One customer's update with a value of 12 MB waits for a row lock.
# A transaction of that customer, which has written a row, sends another such update, which waits for the router's memory.
# Another customer then inserts 500 KB, which fits in the free memory.
# Expected: that insert succeeds at once, as it does if the waiting update is outside a transaction.
# Actual: it waits until the row lock is released, or for 60 s, because no large request may overtake the waiting transaction.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"

export PGREKEY_MEMORY_BUDGET=512MiB
start_cluster --shards 1 <<<'CREATE TABLE documents (customer_id bigint, id int, body text, PRIMARY KEY (customer_id, id));'
run_sql "INSERT INTO documents VALUES (1, 1, ''), (1, 2, '')"
write_statement() { # NAME PREFIX BYTE_COUNT SUFFIX
    { printf "%s'" "$2"; head -c "$3" /dev/zero | tr '\0' x; printf "'%s;\n" "$4"; } >"$work_directory/$1.sql"
}
write_statement update 'UPDATE documents SET body = ' 12000000 ' WHERE customer_id = 1 AND id = 1'
write_statement insert 'INSERT INTO documents VALUES (2, 1, ' 500000 ')'
has_lock_waiter() { run_on_layout current "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"; ((result > 0)); }
has_sleeping_owner() { run_on_layout current "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"; ((result > 0)); }

"${psql_command[@]}" "$dsn" -c BEGIN -c 'UPDATE documents SET body = NULL WHERE customer_id = 1 AND id = 1' \
    -c 'SELECT pg_sleep(60) FROM documents WHERE customer_id = 1 AND id = 1' &>/dev/null &
wait_until 20 has_sleeping_owner || fail_setup "the first transaction has no row lock"
"${psql_command[@]}" "$dsn" -f "$work_directory/update.sql" &>"$work_directory/first.log" &
wait_until 20 has_lock_waiter || fail_setup "the first update does not wait for the row lock: $(head -c 300 "$work_directory/first.log")"
first_statement='BEGIN; UPDATE documents SET body = NULL WHERE customer_id = 1 AND id = 2'
[[ ! ${WITHOUT_TRIGGER:-} ]] || first_statement='SELECT 1'
"${psql_command[@]}" "$dsn" -c "$first_statement" -f "$work_directory/update.sql" &>"$work_directory/second.log" &
sleep 3
result=$(timeout 10 "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -f "$work_directory/insert.sql" 2>&1) ||
    report_fault "the insert of another customer to succeed within 10 s" "${result:-no answer}"
