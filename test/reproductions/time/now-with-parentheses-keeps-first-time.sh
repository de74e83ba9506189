#!/usr/bin/env bash
# Trigger: new sessions repeat an unnamed UPDATE that assigns the text 'now()', and a point read that compares with it in a simple query.
# Expected: each execution has its own time, as on one server. Actual: all have the time of the first one on that pooled connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE tokens (customer_id bigint PRIMARY KEY, used_at timestamptz, expires_at timestamptz);
SQL
time_text="'now'"
if has_trigger; then time_text="'now()'"; fi
update_token() {
    result=$("${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" 2>&1 \
        <<<"UPDATE tokens SET used_at = $time_text WHERE customer_id = \$1 RETURNING used_at = now() \\bind 1 \\g") || fail_setup "update: $result"
}
read_valid_token() { run_sql "SELECT customer_id FROM tokens WHERE customer_id = 1 AND expires_at > timestamptz $time_text"; }
run_sql "INSERT INTO tokens VALUES (1, NULL, now() + interval '1 hour')"
update_token
read_valid_token
run_sql "UPDATE tokens SET expires_at = now() WHERE customer_id = 1"
update_token
has_current_time=$result
read_valid_token
assert_equal "used_at = now() and the valid token:" "t and none" "$has_current_time and ${result:-none}"
