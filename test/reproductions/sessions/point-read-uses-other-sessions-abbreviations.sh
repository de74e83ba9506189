#!/usr/bin/env bash
# Trigger: one session sends a point read with a time in IST. Another sets timezone_abbreviations to India and sends the same simple query.
# Expected: the second session reads IST as +05:30, and finds the row. Actual: it gets the first session's constant, at +02:00.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE payments (customer_id bigint PRIMARY KEY, paid_at timestamptz);
SQL
run_sql "INSERT INTO payments VALUES (1, '2026-01-01 10:00+05:30')"
point_read="SELECT customer_id FROM payments WHERE customer_id = 1 AND paid_at >= timestamptz '2026-01-01 10:00 IST'"
if has_trigger; then run_sql "$point_read"; fi
assert_sql "the customer" 1 "SET timezone_abbreviations = 'India'" "$point_read"
