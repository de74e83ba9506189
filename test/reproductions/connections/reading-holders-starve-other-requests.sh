#!/usr/bin/env bash
# Trigger: 120 clients run transactions that update a row of their own on one of three shards, and then read for 0.2 s on the fourth.
# Expected: other clients' statements on the fourth shard queue with those reads, as they do if the transactions commit before the read.
# Actual: they wait for as long as the load runs, and get 53300. Holders are served first, and one that only reads admits no other request.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"

start_cluster --shards 4 <<<'CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);'
run_sql "INSERT INTO accounts (customer_id) VALUES $(seq -f '(%g)' -s , 400)"
mapfile -t shard_dsns < <(get_primary_dsns current)
dsn=${shard_dsns[0]} run_sql 'SELECT customer_id FROM accounts LIMIT 2'
read -r read_customer other_customer <<<"$result"
writer_customers=()
for shard_dsn in "${shard_dsns[@]:1}"; do
    dsn=$shard_dsn run_sql 'SELECT customer_id FROM accounts LIMIT 40'
    read -ra customers <<<"$result"
    writer_customers+=("${customers[@]}")
done
read_statement="SELECT pg_sleep(0.2) FROM accounts WHERE customer_id = $read_customer;"
statements=("$read_statement" 'COMMIT;')
[[ ! ${WITHOUT_TRIGGER:-} ]] || statements=('COMMIT;' "$read_statement")
printf '%s\n' "\\set id CASE$(for index in "${!writer_customers[@]}"; do printf ' WHEN :client_id = %d THEN %d' "$index" "${writer_customers[index]}"; done) END" \
    'BEGIN;' 'UPDATE accounts SET balance = balance + 1 WHERE customer_id = :id;' "${statements[@]}" >"$work_directory/load.sql"
PGSSLMODE=disable "$POSTGRES_BIN/pgbench" -n -c 120 -T 100 -P 1 -f "$work_directory/load.sql" "$dsn" &>"$work_directory/load.log" &
wait_until 30 grep -qsE '^progress: .* s, [1-9]' "$work_directory/load.log" || fail_setup "pgbench: $(tail -n 1 "$work_directory/load.log")"
sleep 3
timeout_seconds=15 try_sql "UPDATE accounts SET balance = balance + 1 WHERE customer_id = $other_customer" ||
    report_fault "the update of another customer to succeed" "$result; $(tail -n 1 "$work_directory/load.log")"
