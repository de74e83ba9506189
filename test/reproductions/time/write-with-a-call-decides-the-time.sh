#!/usr/bin/env bash
# Trigger: a transaction's first write calls a function, and so can convert the text 'now', but does not read the time.
# Expected: now() is still the time of BEGIN, and a later statement can still need the time of another shard.
# Actual: now() is the time of that write, and the later statement is refused.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', stored_at timestamptz);
INSERT INTO events VALUES (1), (2);
SQL
call="UPDATE events SET label = lower(label) WHERE customer_id = 1"
conversion="UPDATE events SET stored_at = (json_populate_record(events, json_build_object('stored_at', label))).stored_at WHERE customer_id = 1"
for isolation in "READ COMMITTED" "REPEATABLE READ"; do
    assert_sql "whether now() precedes the delay under $isolation" "t t" "BEGIN ISOLATION LEVEL $isolation" "SELECT true FROM pg_sleep(0.5)" \
        "$call" "$call" "SELECT clock_timestamp() - now() >= '0.5 s'" COMMIT
    assert_sql "whether a later conversion on the same shard gets now()" "t t" "BEGIN ISOLATION LEVEL $isolation" "SELECT true FROM pg_sleep(0.05)" \
        "$call" "SAVEPOINT s" "$conversion" "SELECT stored_at = now() FROM events WHERE customer_id = 1" COMMIT
done
run_sql "CREATE TABLE jobs (customer_id bigint, run_at timestamptz DEFAULT now() CHECK (run_at >= now()))"
assert_sql "whether a check on the second shard accepts now()" t BEGIN "$call" "$call" "INSERT INTO jobs VALUES (2) RETURNING run_at = now()" COMMIT
run_sql "CREATE TABLE logged (customer_id bigint, transaction_id bigint)"
assert_sql "whether a second shard can use its own time after a read of the transaction ID" t BEGIN \
    "INSERT INTO logged VALUES (abs(1), txid_current())" "$call" "${conversion/= 1/= 2}" "SELECT stored_at = now() FROM events WHERE customer_id = 2" COMMIT
