#!/usr/bin/env bash
# Trigger: four long transactions reach their second shard during a brief peak. Afterwards 120 clients run transactions of 20 ms on both
# shards, in both orders. No two transactions share a row or a customer, and all settings have their defaults.
# Expected: every short transaction commits, as it does beside three long transactions.
# Actual: the short ones wait for each other's connections in a cycle, and get 53300 after 10 s, because the long ones keep all reserve tokens.
. "$(dirname "$0")/../lib.sh"

long_transaction_count=4
[[ ! ${WITHOUT_TRIGGER:-} ]] || long_transaction_count=3
start_cluster <<<'CREATE TABLE entries (customer_id bigint NOT NULL);'
run_sql "INSERT INTO entries VALUES $(seq -f '(%g)' -s , 1000)"
customer_ids=()
for primary_dsn in $(get_primary_dsns current); do
    dsn=$primary_dsn run_sql "SELECT customer_id FROM entries"
    customer_ids+=("$result")
done

result=$(timeout 90 /usr/bin/python3 "$(dirname "$0")/../support/long_transactions.py" $long_transaction_count "$dsn" "${customer_ids[@]}") ||
    fail_setup "long_transactions.py: $result"
echo "$result" >&2
[[ $result == '0 failures'* ]] || report_fault "every short transaction to commit" "$result"
