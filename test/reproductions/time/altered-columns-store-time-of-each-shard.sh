#!/usr/bin/env bash
# One ALTER TABLE stores the time in the existing rows of two shards by USING, and by defaults with and without IF NOT EXISTS.
# Expected: each value is the transaction's time, a new column keeps its default, and an existing column keeps its own.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, paid_at integer)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
assert_sql "times are now():" "t|t|t|t t|t|t|t" BEGIN "ALTER TABLE invoices ADD sent_at timestamptz" \
    "ALTER TABLE invoices ALTER paid_at TYPE timestamptz USING now() + customer_id * interval '0',
        ADD IF NOT EXISTS sent_at timestamptz DEFAULT now(), ADD IF NOT EXISTS created_at timestamp(3) DEFAULT CURRENT_TIMESTAMP(3),
        ADD altered_at timestamptz NOT NULL DEFAULT statement_timestamp()" \
    "SELECT paid_at = now(), sent_at IS NULL, created_at = LOCALTIMESTAMP(3), altered_at = max(altered_at) OVER () FROM invoices" COMMIT
assert_sql defaults "CURRENT_TIMESTAMP(3) statement_timestamp()" "SELECT column_default FROM information_schema.columns
    WHERE table_name = 'invoices' AND column_default <> '' ORDER BY ordinal_position"
