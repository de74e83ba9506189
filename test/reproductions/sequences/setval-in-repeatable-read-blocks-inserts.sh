#!/usr/bin/env bash
# Trigger: a REPEATABLE READ transaction writes to a shard. The leader then resizes the classes of a sequence, because another shard uses it most.
# The transaction calls setval with a distant value, and stays open. Another client inserts a row on that shard.
# Expected: the insert succeeds, or setval gets 40001. Actual: setval aligns the shard to its former class, and the insert fails after 10 s.
# WITHOUT_TRIGGER=1 uses READ COMMITTED.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 4 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL);
CREATE TABLE imports (customer_id bigint NOT NULL);
SQL
isolation_level='REPEATABLE READ'
[[ ! ${WITHOUT_TRIGGER:-} ]] || isolation_level='READ COMMITTED'
mapfile -t shard_dsns < <(get_primary_dsns current)
run_sql "INSERT INTO imports SELECT generate_series(1, 40)"
customer_ids=()
for index in 0 1 2 3; do
    dsn=${shard_dsns[index]} run_sql "SELECT min(customer_id) FROM public.imports"
    customer_ids[index]=$result
    ((index == 0)) || open_client "importer$index" "$dsn"
    ((index == 0)) || query_client "importer$index" "BEGIN ISOLATION LEVEL $isolation_level; INSERT INTO imports VALUES (${customer_ids[index]})"
done
load_until_resized() { # sets $index to a shard whose increment has grown
    run_sql "INSERT INTO invoices (customer_id) SELECT ${customer_ids[0]} FROM generate_series(1, 3000)"
    sleep 0.5
    for index in 1 2 3; do
        dsn=${shard_dsns[index]} is_sql_true "SELECT seqincrement > 4 FROM pg_sequence WHERE seqrelid = 'public.invoices_id_seq'::regclass" && return
    done
    return 1
}
wait_until 30 load_until_resized || fail_setup "the leader has not resized the classes"
sleep 1
dsn=${shard_dsns[index]} run_sql "SELECT last_value + 8000000 FROM public.invoices_id_seq"
send_query "importer$index" "SELECT setval('invoices_id_seq', $result)"
read_result "importer$index"
[[ $result != *'ERROR 40001'* ]] || exit_with 0 "setval must be repeated: $result"
[[ $result != *ERROR* ]] || fail_setup "setval: $result"
assert_sql "the insert of another client" 1 "INSERT INTO invoices (customer_id) VALUES (${customer_ids[index]}) RETURNING 1"
