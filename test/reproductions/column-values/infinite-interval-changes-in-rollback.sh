#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 17 or later in POSTGRES_BIN.
# Trigger: a move from version 15. After the cutover, a client stores the difference of an infinite timestamp, which the later version
# returns as the interval 'infinity'. Version 15 has no such value, and reads the same 16 bytes as a finite interval.
# Expected: the write is refused, or the value is 'infinity' after `reshard rollback`, or the verification or the rollback fails.
# Actual: the verification passes, and the rollback serves '178956970 years 7 mons 2147483647 days 2562047788:00:54.775807'.
. "$(dirname "$0")/../lib.sh"
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<<"CREATE TABLE subscriptions (customer_id bigint, tenant_id bigint, starts_at timestamp, ends_at timestamp, term interval,
    PRIMARY KEY (customer_id, tenant_id))"
end_time=infinity
[[ ${WITHOUT_TRIGGER:-} ]] && end_time=2028-01-01
run_sql "INSERT INTO subscriptions VALUES (1, 1, '2027-01-01', '$end_time')"
run_move --shards 1
try_sql "UPDATE subscriptions SET term = ends_at - starts_at WHERE tenant_id = 1 RETURNING term" || accept_refusal
acknowledged_term=$result
for command in verify rollback; do
    try_pgrekey reshard $command && continue
    [[ $result == 'a timeout'* ]] && report_fault "reshard $command to finish or to fail" "$result"
    break
done
assert_sql term "$acknowledged_term" "SELECT term FROM subscriptions WHERE customer_id = 1 AND tenant_id = 1"
