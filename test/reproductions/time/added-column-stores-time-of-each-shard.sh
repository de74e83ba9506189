#!/usr/bin/env bash
# A migration adds a column with DEFAULT now() to a table that has rows on two shards.
# Promise: sql.md "The current time": now() has one value in a transaction, on all shards.
# Expected: every existing row has the transaction's now(). Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 fills the column with an UPDATE.
. "$(dirname "$0")/../lib.sh"
migration=("ALTER TABLE invoices ADD COLUMN created_at timestamptz NOT NULL DEFAULT now()")
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || migration=("ALTER TABLE invoices ADD COLUMN created_at timestamptz" "UPDATE invoices SET created_at = now()")
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
assert_sql_or_refusal "created_at = now():" "t t" BEGIN "${migration[@]}" "SELECT created_at = now() FROM invoices" COMMIT
echo "as expected"
