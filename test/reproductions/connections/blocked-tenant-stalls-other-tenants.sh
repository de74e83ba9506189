#!/usr/bin/env bash
# Trigger: 400 clients of one customer wait for that customer's row lock, through 10 routers with default settings.
# Expected: only that customer's statements are delayed, as they are when the same clients use 2 routers.
# Actual: point reads and updates of other customers wait for 10 s and get 53300, because each router lowers its pool's limit
# below the connections that the blocked customer already holds.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"

router_count=10
[[ ! ${WITHOUT_TRIGGER:-} ]] || router_count=2
start_cluster --shards 1 --routers $router_count --port 0 <<<'CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);'
run_sql "INSERT INTO accounts (customer_id) VALUES $(seq -f '(%g)' -s , 300)"
mapfile -t router_dsns < <(get_cluster_status '.routers[].dsn')

result=$(timeout 80 /usr/bin/python3 "$(dirname "$0")/../support/blocked_tenant.py" 400 "${router_dsns[@]}") || fail_setup "blocked_tenant.py: $result"
((${result%%.*} < 3)) && [[ $result != *ERROR* ]] || report_fault "other customers' statements to succeed within 3 s" "a wait in seconds of $result"
