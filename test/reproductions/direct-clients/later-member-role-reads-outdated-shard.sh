#!/usr/bin/env bash
# docs/attach.md says: "If you create such a role later, the cut waits,
# and its status has the statement for a superuser."
# Trigger: after the first cut, the administrator creates a login that is a member of the application's role, on every shard of both
# layouts, as a rotation of credentials does. A client uses it on the old shard. WITHOUT_TRIGGER=1 gives the login a plain grant instead.
# Expected: the login is denied, or the next cut waits, or the status names the role. Actual: the cutover finishes, both status commands
# are silent, and the client reads an outdated row after `retire`. Only the leader's log has a warning.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
is_role_named() { try_pgrekey reshard status; [[ $result == *web_2027* ]] || { try_pgrekey cluster status; [[ $result == *web_2027* ]]; }; }
is_denied() { ! dsn=$direct_dsn try_sql "SELECT 1"; }
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total integer, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices SELECT n, n, 10 FROM generate_series(1, 20) n"
direct_dsn=${admin_dsns[0]/postgres@/web_2027@}
start_move --shards 1
run_pgrekey reshard cutover --percent 10
creation_sql="CREATE ROLE web_2027 LOGIN IN ROLE web"
[[ ! ${WITHOUT_TRIGGER:-} ]] || creation_sql="CREATE ROLE web_2027 LOGIN IN ROLE pg_read_all_data"
dsn=${admin_dsns[0]} run_sql "$creation_sql"; run_on_layout target "$creation_sql"
wait_until 12 is_denied && exit_with 0 "the login is denied"
for command in cutover "retire --yes"; do
    # shellcheck disable=SC2086 # The command has a flag.
    timeout_seconds=30 try_pgrekey reshard $command || [[ $result == *web_2027* ]] || fail_setup "$command: $result"
    [[ $result != *web_2027* ]] && ! is_role_named || exit_with 0 "the status names the role"
done
run_sql "UPDATE invoices SET total = 99 WHERE tenant_id = 1"
wait_until 7 is_denied && exit_with 0 "the login is denied"
dsn=$direct_dsn assert_sql "a denied login, or the total" 99 "SELECT total FROM invoices WHERE customer_id = 1"
