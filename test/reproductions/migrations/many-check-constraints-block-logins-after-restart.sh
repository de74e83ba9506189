#!/usr/bin/env bash
# Trigger: a migration adds two years of daily partitions to a table with six CHECK constraints, and the cluster restarts.
# Expected: the router serves clients again, or the migration is refused. Actual: the router never accepts a login (57P03).
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
columns=''
for name in state kind currency channel region source; do
    columns+="$name text $(if has_trigger; then echo "CHECK ($name IN ('a', 'b', 'c', 'd'))"; fi), "
done
start_cluster <<<"CREATE TABLE events (customer_id bigint, $columns day date) PARTITION BY RANGE (day)"
statements=''
for day in {0..729}; do
    statements+="CREATE TABLE events_$day PARTITION OF events FOR VALUES FROM (date '2020-01-01' + $day) TO (date '2020-01-02' + $day);"
done
timeout_seconds=75 run_refusable_sql "$statements"
run_sql "INSERT INTO events (customer_id, day) VALUES (1, '2020-01-01')"
run_on_layout current "ANALYZE pg_constraint" # Autovacuum does that within a minute.
run_pgrekey cluster down
timeout 28 "$PGREKEY" cluster up &>"$work_directory/up.out" &
up_pid=$!
timeout_seconds=12 wait_until 20 is_sql_true "SELECT count(*) = 1 FROM events WHERE customer_id = 1" || true
wait "$up_pid" || true # The clean-up must not overlap that command.
[[ $result == t ]] || report_fault "a login within 20 s of the restart" "$result"
