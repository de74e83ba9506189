#!/usr/bin/env bash
# Trigger: a router has run an unnamed UPDATE with an untyped parameter, and loses the controllers. A migration through another router
# widens the column from date to timestamp. A new session of the first router then sends that UPDATE with a time of day.
# Expected: the time is stored, or the UPDATE fails. Actual: it succeeds and stores midnight.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, due date);
SQL
run_sql "INSERT INTO invoices VALUES (1, NULL)"
start_proxied_router
update_invoice() { # DUE
    result=$("${psql_command[@]}" -v ON_ERROR_STOP=1 "$extra_dsn" 2>&1 <<<"UPDATE invoices SET due = \$1 WHERE customer_id = 1 \\bind '$1' \\g")
}
update_invoice 2026-01-01 || fail_setup "the first update: $result"
if has_trigger; then suspend_process "$proxy_pid"; fi
run_sql "ALTER TABLE invoices ALTER due TYPE timestamp"
sleep 7
if ! update_invoice '2026-02-02 10:30'; then
    [[ $result == *40001* ]] || fail_setup "the second update: $result"
    exit_with 0 "the update failed: $result"
fi
assert_sql "the stored time" "2026-02-02 10:30:00" "SELECT due FROM invoices WHERE customer_id = 1"
