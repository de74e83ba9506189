#!/usr/bin/env bash
# Trigger: `pgbench -i` through a router, which loads its rows by COPY with FREEZE.
# Expected: 100000 accounts, and a successful benchmark run. Actual: that COPY is refused with 0A000.
# WITHOUT_TRIGGER=1 generates the rows on the server (-I dtGp).
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
initialization_flags=(); has_trigger || initialization_flags=(-I dtGp)
start_cluster --key aid <<<"CREATE TABLE account_notes (aid int PRIMARY KEY)"
assert_program_success pgbench -i --quiet "${initialization_flags[@]}" "$dsn"
assert_sql "row counts" "100000 10 1" "SELECT count(*) FROM pgbench_"{accounts,tellers,branches}
assert_program_success pgbench --no-vacuum --transactions 20 "$dsn"
assert_sql "history row count" 20 "SELECT count(*) FROM pgbench_history"
